# B2: a transaction showed a price without its listing

**Found by** an independent record of clients' requests. It took no fault.

A transaction read a key that a strong request had brought into the agreed state, beside another key that lacked an earlier weaker write.

**Cause.** Each key was offered as the transaction's own region showed it, and nothing checked that against the other keys' agreed vectors.

**Fix and cost.** [The design's page](../transactions-in-causal-order.md) has both. A transaction that writes needs version 6.

**Tests.** `TestATransactionShowsNoPriceWithoutItsListing`, its twin under faults, `TestAReadOfSeveralKeysIsInCausalOrderAtVersion5` and `TestATransactionsWritesDependOnAllThatItRead`.
