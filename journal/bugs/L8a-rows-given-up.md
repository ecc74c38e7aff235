# L8a: A snapshot brought back a write that had come in a copy, and had been given up

**Found by** a developer who was making or attacking a related fix.

**How it showed.** Found by reading, and then shown by scripts. `ap` had a write of `us`'s [only in the rows of a copy](L8-rows-ahead.md). Both lost their disks, `us` recovered, and the write's token got nil.
`ap` then got its disks back. If they had not yet claimed the rows as strays, `ap` alone showed the write, for good. If they had, every region copied it.

**Cause.** Whether disks hold [what was given up](L1a-streams-given-up.md) was judged by their streams alone, and these rows are in none.

**Fix.** A machine keeps how far its rows reach in each stream's epoch, also after it has claimed them, and a copy takes that along. If a recovery ended the epoch short of there,
the rows were given up, unless they were claimed and the region that answers has as many strays. The disks are then refilled by a copy afresh. Their own strays go too, if their region has since recovered on other disks.

**Tests.** `TestASnapshotBringsBackNoRowsAheadThatWereGivenUp` and `TestDisksThatAreFoundAgainBringBackNoRowsAheadThatWereGivenUp`.

**Cost.** A vector more in a checkpoint's header, and one in a copy under way. Disks that have claimed such rows, and return before their own region has recovered without them,
now wait for an operator as in [A6a](A6a-half-given-up.md): a count of strays does not say which writes they are.

Rows that a merge had brought from a later epoch than its region's stream was in are [L8b](L8b-rows-of-a-later-epoch.md).
