# N5: A watched transaction overwrites a weaker `SET` that overtook it

**Open. Found by** the prototype of transactions, on real processes, and since shown in the simulator.

**How it shows.** An `ATOMIC` that watches a key leaves `ap` for the strong leader in `eu`. A causal `SET` of the key is acknowledged in `ap` 15 ms later. The transaction commits, and its value wins.
For a plain strong `SET` that is no loss, since the two overlap and either may come last. But a watch should have aborted the transaction if it came last.

**Cause.** A strong write is stamped by the strong leader, after its region's offer was taken.

**Why it is open.** [Three fixes](../transactions.md#weaker-writes-during-exec) were weighed, and none was built.

**Test.** `TestAWatchedTransactionOverwritesNoWeakerSetThatOvertookIt`, which is expected to fail.
