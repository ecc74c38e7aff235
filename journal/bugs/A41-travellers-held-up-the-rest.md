# A41: In a cut, tokens from the far side held up a Go client's other sessions

**Found by** a tester of the clients, on real processes.

**How it showed.** `ap` was cut off. One `Client` in `us` carried 500 calls a second with short deadlines, and 100 with a token from `ap`. A third of the local reads failed.

**Cause.** A call moved to the connections for waiting only once it had heard `BEHIND`. Until then it stalled one to each holder, and a lane has only eight.

**Fix.** A token says in which regions it is complete, and the client can read that without a key. Requests share a connection only if their tokens are at home in the same regions.
An eventual request that waits for no token is at home everywhere.

**Test.** `TestTokensFromBeyondACutHoldUpNobodyElse`.

**Cost.** More connections: to each node, one for each lane and each set of regions that its tokens have, which is usually two or three sets. Each may still grow to eight while it stalls.
Travellers from the far side still queue behind each other, so a write of theirs that was only ever refused often ends as `ErrUnknown`, which is safe.
A traveller whose token this region already has can be in that queue too, until its first causal or strong call here succeeds. The client cannot tell the two apart without asking.
