# D60: Pricing a range changed how much an entry does

**Found by** reading the fix of [S25](S25-removed-scores.md), which caused it. It was never released, and was not shown on real processes.

**How it would show.** A script calls `ZCOUNT` many times on a sorted set that is mostly tombstones, and another command follows in the same entry of the strong log.
The last release finds the entry's effort spent, and leaves that command to a later entry. This one ran it. So replicas of the two releases, or a replay of an old log, could differ.

**Cause.** A script prices each command by counting its range. The price decides nothing in the log, but the rows that are counted add to the entry's effort, which does. S25 skipped the count, at every version.

**Fix.** Within a running transaction a range is always counted, as it was. The copy of the live scores already bounds that work. **Cost.** None beyond the last release's.

**Test.** `TestPricingARangeInATransactionTakesTheEffortOfScanningIt`, with the mutant `scores-priced-alike`. Before the fix an entry had room for 130,056 pricings, and for 237 scans of the same range.
