# X7: After the upgrade, a key's next write brought back expired increments

**Found by** an independent test of expiry, before version 6 was released.

**How it showed.** Increments had raced a `SET` at version 5, and expired. After `upgrade`, `INCR` answered 1, and `GET` then gave 1001 for good.

**Cause.** A `SET` with no ruling counted as one that had seen no life end, as soon as any write of version 6 reached its key. But a `SET` of version 5 never has a ruling.
The test of upgrades met this, and excused it.

**Fix.** A key keeps the stamp of its first lease of version 6, where it kept only that there was one. A `SET` from before that covers what it did at version 5.

**What failed.** At first a `SET … EX` of a new key still carried nothing. A later concurrent `SET` was then taken for one of version 5, and did not keep what it should have (2 in 36,000 random histories).

**Cost.** A write with a lease is one byte longer, and a `SET … EX` of a new key four.

**Tests.** `TestAnUpgradeRevivesNoIncrementThatRacedASet`, and `TestAnUpgradeFromTheFifthVersionConvergesAndTakesNothing` without its excuse.
