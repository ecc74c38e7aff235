# R1: Acknowledged writes stayed lost when their disks returned

**Found by** an independent test of recovery, on real processes, and by a reading of the promises against their history.

**How it showed.** A region took 24 writes in a cut, lost power, and was started once on snapshots. No operator acted. When its own disks were put back, all 24 stayed missing. Version 4 had brought them back.

**Cause.** Version 5 began no redo, on the ground that an operator has always accepted the loss first. Snapshots that pass for a power cut show that to be untrue.

**Fix.** From version 6, a stream's lineage says whether a loss was accepted. If it was not, the returning disks' writes are [redone](../holes.md#bringing-the-writes-back):
every type, with deletions, TTLs and ids, as if they had been held up by a cut. That page also lists what stays.

**What failed.** A property test found that a lost deletion, followed only by increments that had been repeated, left a count of 0 where there should be no key.

**Cost.** The shard takes no weaker write in that region until its redo has ended. The old table stays on disk until then.

**Tests.** `sim/redo_test.go`, `TestARedoneCellReadsAsAMergeWould`, and the mutants that start with `redo-`.

**A fault in the fix.** An independent test found that a redo stopped bare commands in the two other regions. Those had one shard's redo, and could not show it until every shard's had ended.
That took 30 s for 60,000 writes, or as long as a cut. Bare commands now wait only in the region that acknowledged the lost writes. Elsewhere only a client waits whose token may name a part of the redo,
or whose key has one. `TestAnotherRegionServesBareReadsBesideARedo` shows it.
