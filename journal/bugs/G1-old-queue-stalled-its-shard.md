# G1: A small queue that had been used for long stalled its shard

**Found by** an independent test of the storage engine.

**How it showed.** After a million jobs had passed through a sorted set of 1,000 members, a pop took 298 ms and not 12, and other keys of the shard waited for it.
Sets, hashes, capped streams, `SCAN`, backups and the opening of a table all read through the same scans.

**Cause.** A deletion stayed in the sorted runs until the whole table was merged, which a few small rows beside other data never brought about. A scan passed every one.

**Fix.** The store [weeds](../weeding.md) ranges that are mostly dead.

**Tests.** `TestAQueueCostsWhatItHoldsNow` and `TestAScanHasTheDeadRowsThatItPassesWeeded`. `TestWeedingChangesNoRow` compares the store with a model, through power cuts.
On real processes, a pop of the old queue now took 22 ms, and one of a new queue 18.

**Cost.** Up to 3% more is written under traffic that deletes all it adds. It needs no version.

**A fault in the fix.** An independent reading found that weeding could drop live rows from one replica. A suspect can outlive its row, and lie beyond the table's end.
The range that was cut then reached as far, and took any piece that a checkpoint had appended meanwhile. It now stops at the end that the step saw.
`TestWeedingSparesAPieceThatIsAppendedMeanwhile` shows it. It was never reached on real processes.
