# A4b: service came back late when a quorum needed a laggard

**Found by** the review of 0b1e928.

**How it showed.** Seeds 1027531 and 1031327 of 3487341, each with one machine dead and another lagging by nearly 2 s, served later than the 15 s allowed.

**Cause.** In the first, a bootstrap's laggard needed a round trip to hear of it and another to fetch the log. The first campaign came before that and was wasted, which cost two more.
In the second, the other regions took a region that had revealed nothing for 2 s for stalled, and trimmed its backlog to the bound. It then had to copy a table through its slow quorum.
Those 2 s also ran while the region was owed nothing.

**Fix.** A proposer sends a slow participant the log unasked, which took a leader's election from over six round trips to under five. A region in which a machine lags is given eight
round trips more before it counts as stalled, from when it is first owed something.

**Tests.** `TestARecoveryWithALaggardWastesNoCampaign`, `TestARegionThatIsOnlySlowNeedsNoCopyOfATable`. Both seeds pass at 3487341 with these changes, under the same faults.

**Cost.** A backlog can pass its bound by up to 34 s of writes, not 2, for a region with a laggard.
