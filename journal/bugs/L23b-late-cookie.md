# L23b: In the examples, a slow request put an old token back in the cookie

**Found by** a tester of the clients, on real processes.

**How it showed.** A checkout in a cut took 3 s to fail, and meanwhile an item was added to the cart. The checkout's response then set the token from before that, and another region showed the cart without the item.

**Cause.** Both examples kept one cookie, so the last response won. Their README admitted it.

**Fix.** Each token is a cookie of its own. A response removes only the tokens that its request brought, and sets one that includes them.

At first it did not set a token that the request had brought. A tester of that fix showed that two responses could then each remove the other's, and leave none.

**Test.** `TestTheExamples`, in its cases "a late response undoes no token" and "responses that overlap leave a token". Its case of a bad token has the cookie's new name.

**Cost.** A browser holds a cookie for each request that overlapped, until its next one.
