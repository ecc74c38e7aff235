# L8b: Disks from the middle of a merge brought back a write that had been given up

**Found by** a developer who was making or attacking a related fix.

**How it showed.** [L8a](L8a-rows-given-up.md) left one case, and a script showed it. `ap` was merging the table of `us` straight into its own, and had a write from an epoch that its stream had yet to enter.
Both lost their disks, `us` recovered, and the write's token got nil. `ap` got its disks back and claimed the rows as strays, and `us` then showed the write again.

**Cause.** How far the rows reach was kept only as a time in the stream's own epoch, so rows of a later one were left out.
Reading found a second way: a merge counts its source's strays only with its last row, though it may hold them from the first.

**Fix.** The reach keeps the source's epoch and lineage until the stream has entered that epoch. A merge under way has its source's strays.

**Tests.** `TestDisksBringBackNoRowsOfALaterEpochThatWereGivenUp`, and on the state machine alone `TestAMergeUnderWayHasTheStraysOfItsSource`.

**Cost.** A checkpoint's header has up to a lineage more for each origin, and so has a copy under way. Such disks wait for an operator, as in L8a, if their own region has not recovered without them.
