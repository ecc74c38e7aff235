# N5: A watched transaction overwrote a weaker `SET` that overtook it

**Found by** the prototype of transactions, on real processes, and since shown in the simulator. One case is still open.

**How it showed.** An `ATOMIC` that watches a key leaves `ap` for the strong leader in `eu`. A causal `SET` of the key is acknowledged in `ap` 15 ms later. The transaction commits, and its value wins.
For a plain strong `SET` that is no loss, since the two overlap and either may come last. But a watch should have aborted the transaction if it came last.

**Cause.** A strong write was stamped by the strong leader, after its region's offer was taken.

**Fix** (version 6). The coordinator closes its region's stream up to the present before it takes the offer. The transaction's writes are stamped up to that time.
So each write of that region is either in the offer, and aborts the transaction, or has a later stamp, and wins. If a watched key has passed those stamps without changing, the transaction is offered again.

[This had been turned down](../transactions.md#weaker-writes-during-exec) because collection, the sweep and repairs were thought to need strong stamps that rise with the log. They do not. The sweep goes by the journal's own times,
collection needs a stamp above the floor, and repairs compare stamps only within a key. One thing did need it: a watch took the log's clock to bound the strong writes that it had seen. It now takes the floor.

**Not built.**

- A rank in each cell, apart from its stamp. A `SET`'s lease goes by the stamp, so the loser's TTL would have applied to the winner.
- A stamp just above the value that was watched, so that every unseen write wins. An old `SET` from across a cut would then undo all the transactions since, where the manual says that the later wins.
- The regional log's own closed time, with no wait. On an idle shard it is old, and a deadline from across a cut would take the transaction's write.

**Cost.** A watched transaction whose coordinator does not lead the regional log waits for one more regional commit. Its TTLs are rounded up to a millisecond.

**What stays.** A transaction is stamped later if a key that it does not watch has moved on, or is too large to check. It can then still overwrite the `SET`. [X200](X200-two-stamps-and-endless-offers.md) says why.
A weaker write that another region made before the `EXEC`, and that has not arrived, is concurrent with it and is the earlier. Conditional writes and scripts that have no watch are stamped as before (W18).

**Tests.** `TestAWatchedTransactionOverwritesNoWeakerSetThatOvertookIt`, `TestAWeakerWriteAtAnyMomentOfAWatchedTransactionIsKept` and `TestAWatchNoticesABackdatedWriteThatWasRemoved`.
`TestAWatchedTransactionOverwritesNoWeakerSetThoughAnotherOfItsKeysIsWritten` is expected to fail.
