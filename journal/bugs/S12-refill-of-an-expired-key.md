# S12: Refilling an expired set stopped all nine nodes

**Found by** an independent test of transactions and scripts.

**How it showed.** A transaction added a member to a set of 60,000 that had just expired, and removed it, 500 times. No region served writes for 9 to 39 s.

**Cause.** Each write that made the key anew moved its cover, and that went through every hidden element. No forecast or ration knew.

**Fix.** A cover that hides no less leaves wholly hidden elements as they are, so only the shown ones are counted again (`table/recount.go`). A refill has none. A log of version 5 still counts the pass towards the end of its entry, but does not make it.

**Tests.** `TestNoCommandDoesMuchMoreThanItIsChargedFor`. On nine processes that shared four cores of a crowded host, the longest gap was 0.5 s.

**Cost.** None. It needs no version.
