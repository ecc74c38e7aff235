# F24: cookies locked a user out for up to a week

**Found by** an independent test of the clients, on real processes.

**How it showed.** Behind nginx with its defaults, three overlapping requests of 12 concurrent calls left 36 cookies. Every later request got 502, since the response that would remove them had over 4 KiB of headers.
And in Python a bad token was never cleared if the application did not catch the error.

**Causes.** Concurrent calls were merged only past 16 tokens, each token became a cookie, and one response removed all the old ones. A handler that made no call removed none.
Python's exception went round the middleware, to a server that wrote a 500 of its own.

**Fix.** In a request's session, the last of some concurrent calls has their tokens merged. A response removes at most eight cookies, bad ones first.
It picks the rest at random: if overlapping responses all removed the same eight, pages of nine requests would still fill the jar.
A request with over eight cookies has them merged before its handler runs. After an exception, Python's middleware sends the 500 if it has a token to carry.

**What stays.** Over about 110 responses that all overlap, each with a different token, still leave more than nginx passes.
They know nothing of each other, so a fixed set of names would have one overwrite another's token, and a user miss her own write.
One name for each stretch of time would be safe only if its token covered all of that stretch, and reads would then wait for its end. A shorter life for cookies would lose tokens in a long cut.
And the proxy refuses the request before any middleware can merge them.

**Tests.** The shared cases `cookies` and `middleware` in `test/clients`.

**Cost.** One more round trip within the region, for a request that makes concurrent calls or brings over eight cookies. Sessions outside the middleware pay nothing.
