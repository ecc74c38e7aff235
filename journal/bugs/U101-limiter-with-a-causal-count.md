# U101: rate-limiter-flexible admits too many through node-redis (a limit)

**Found by** the tests of stock libraries, on real processes.

**How it shows.** With `duration: 0` and a causal login, three regions admit more than the limit between them.

**Cause.** The library means to count in a `MULTI`, which is always strong. But it calls `exec(true)`, for which node-redis sends a plain pipeline.

**Why no node can tell.** That pipeline is an `INCRBY` and a `PTTL`. An application's own causal counter sends the same bytes through the same library, and must be served in a cut.

**Remedy.** A strong login, which the manual asks for.

**Tests.** `TestALimiterWithNoDurationHoldsOnAStrongLogin` runs the remedy, and `TestALimiterWithNoDurationHoldsOnACausalLogin` shows the limit.
