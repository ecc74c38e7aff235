# A405: A leader whose disk read slowly kept its leads

**Found by** an independent test of service at the limits, on real processes. It came with the fix of [A600](A600-slow-follower-fed-many-times.md).

**How it showed.** Each read on one machine took 60 ms, with cold data. It led its region's shards and shipped only what it had applied, so for 10 to 15 s its region's tokens and strong requests failed.

**Cause.** A log used to give up on slow fetches and read in the core. That stall was all that made such a leader give way, and A600 removed it. Slowness was judged only by processors, round trips and the log's writes.

**Fix.** A leader that for a second has yet to apply what a follower has is slow. From version 6 its frames say so, and its neighbours bench it.

**Not kept.** The first form stayed slow as a follower until it had caught up. If every disk is slow it never does, and its clients would be sent to neighbours that are no better.

**Cost.** Where every disk is too slow, the leads can move about every 15 s. A follower whose reads are slow is not named.

**Tests.** `TestALeaderWhoseDiskReadsSlowlyHurtsNobodyElse` and `TestDisksThatAllReadSlowlyDoNotPassTheLeadsRound`.
