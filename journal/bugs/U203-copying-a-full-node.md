# U203: `remove` and `drain` never ended for a node whose disk was full

**Found by** an independent test of the tools, on real processes. Version 5 has it too.

**How it showed.** Another file took the last block of one node's disk. `remove` then stayed at `3 shards moving`, and the region's other nodes were not ready for strong requests. Killing the full node ended it.

**Cause.** A newcomer copies the leaver by choice, and asked only that it be alive and have a vote. A full node keeps its vote in the strong log, but cannot write the checkpoint with which a snapshot begins. Every new try chose it again.

**Fix** (`consensus/move.go`, `consensus/snapshot.go`). A newcomer passes over a member whose disk is exhausted or hung. If all its neighbours are so, it copies one in another region, and only failing that one of them.

**Tests.** `TestAMachineWithNoFreeBlockCanBeDrained`. On real processes, `remove` and `drain` now end in 2 to 3 s.

An emptied node was refilled beside a full one in 3 s, with or without the fix. It copies only a member that has applied its new ID, and a full one takes no entries.

**Cost.** None in formats, so version 5 has the fix too. A source that fills up during a copy still holds it up until the copy times out.
