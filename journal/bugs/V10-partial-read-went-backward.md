# V10: A `PARTIAL` read went backward within one region

**Found by** an independent review, on real processes.

**How it showed.** Just after a heal, a client read a price in `us`, wrote in `ap`, and came back to a follower in `us` that lagged by 2 s. With `PARTIAL` it got the older price.

**Cause.** A token says that a region has all of it only until another region answers. Any other token was cut down to the frontier of the node that was asked, and a node that lags has an old one.

**Fix.** Before it cuts a token, the node surveys its region: it sends each shard a bare read, whose reply names all that the shard has shown. The cut is no lower than those replies. A node that cannot get them refuses the request.
One survey serves every call that came before it began. [The decision](../partial-tokens.md#cutting-to-what-the-region-has-confirmed) has the options.

**The fix let a request outlive its client.** A test of the fix found it. At an isolated node the surveys were repeated for the whole of a `TIMEOUT` of an hour, and 200 writes ran 70 s after their clients had gone.
The minute and the 2 s after a hang-up were applied only in the backend. The survey now has both, and the backend gets only what is left.

**It also ended `PARTIAL` for every key while one shard was stopped.** The survey did without a shard only if that had no leader, and a survivor that had led goes on being named so.
That was [V41](V41-partial-beside-a-stopped-shard.md).

**Cost.** A request that leaves something out waits for a round trip in its region, and needs two replicas of each working shard. Others are untouched. A shard whose replica runs the previous release answers the survey with less, so the fix is whole once all nodes have this one.

**Test.** `TestAPartialCallActsOnAllThatTheRegionHasShown`, `TestAPartialCallIsRefusedUnlessEveryWorkingShardAnswers`, `TestAPartialCallDoesNotOutliveItsClient`, `TestAPartialCallsSurveyComesOutOfItsMinute` and `TestASurveyAtALaggardIncludesAllThatItsShardHasShown`.
