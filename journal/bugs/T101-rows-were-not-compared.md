# T101: No check compared the rows that replicas store

**Found by** a review of [the invariants](../../docs/safety.md). The simulator compared the members' headers at every index, and what clients read.
A row that no read shows could differ between replicas. So could a key's totals or its index of scores from its cells, and on all replicas alike.

**Fix.** At the end of each seed, all members of a log take a checkpoint at one moment. Those at the same index must have the same rows. Each table in those checkpoints is then audited:
every key's totals and score rows are worked out again from its cells. A script can ask for the same with `compareRows`. Nothing is checked in production, since it reads every row.

**What failed.** The rows of queues do differ, since each member cuts them wherever it takes a checkpoint. They are left out, and only their sizes in the headers are compared.
A trial on 172 scripts then failed one, in which a read had made one member fold a key early. That is by design, so the comparison waits until no span is held.

**What it found.** Nothing, in about 800 seeds of every kind. A seed makes about 30 comparisons, and audits about 40 tables.

**Tests.** `TestReplicasStoreTheSameRowsAndTotalsForARefilledKey`, which the mutants `rows-differ`, `rows-totals` and `rows-scores` fail.
