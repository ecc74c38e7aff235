# S25: `ZCOUNT` in a script stopped every node

**Found by** an independent test of [counted work](../counted-work.md), which had made it worse. A sorted set of 60,000 had just been cut to 100 members, evenly spread.
A script of 990 `ZCOUNT`s then stopped all three regions for over 15 s. Version 5 stopped that script at its limit.

**Cause.** A removed score row is an empty row in the cache, which a scan skips before any tally sees it. Only eight holes are remembered, so each call went through all 59,900.

**Fix.** A scan of scores counts the cached rows that it has skipped. Once a transaction has skipped more than the key has members, it copies the live score rows, and scans those from then on. No answer or charge changes.

A second test found that a transaction of reads still stalled its node, since each step is priced by counting its range. A set that is mostly tombstones is now priced by its size.

That left a set of 60,000 that had lost 29,900: a transaction of 900 `ZCOUNT`s stalled its node for 11.5 s. Pricing now first finds, by two searches, how many cached rows it would pass.
If those are over 1,024 it prices by size, and otherwise it charges for the removed ones too. The same transaction then held up writes for 0.1 s. Neither shortcut applies [within a log's entry](D60-pricing-changed-an-entrys-effort.md).
The price by size may be too high for a narrow range of a busy queue, which was not measured.

**Cost.** Two searches for each stretch of a large set that a transaction scans. Deleted rows that the store itself passes are still not counted.

**Tests.** `TestATransactionSkipsRemovedScoresOnlyAFewTimes`, `TestARangeWithManyRemovedScoresIsPricedWithoutPassingThem` and `TestScoresStayInOrderWithinATransactionThatSkipsManyRemovedOnes`.
