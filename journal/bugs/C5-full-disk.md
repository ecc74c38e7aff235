# C5: a disk that a backlog had filled stayed full

**Found by** the review of 0b1e928.

**How it showed.** A region was cut off until its backlog filled its disks. After the heal it still refused writes, with 0 bytes free, and acknowledged writes could not leave it.

**Cause.** The reserve was 256 MiB, but a compaction keeps its input until it ends and may need a gigabyte. It took the last bytes, and the log waited behind it.
Deleted spans were compacted away only when more writes came, and a full node takes none. Other regions' streams were taken in whatever the room.

**Fix.**

- The reserve grows with the stores, to two thirds of their size and at most 16 GiB.
- While the disk counts as full, each store compacts its deleted spans. It finds them in its tables, so a restart does not forget them.
  Compactions are not paced meanwhile: with pacing, a region of three machines took over a minute to resume.
- With half of the reserve gone, a leader leaves other regions' writes in their backlogs. It does not stop sooner, because two regions
  that are full of backlog for each other can free it only by taking some in.

That did not help [a follower with a smaller disk](C5a-smaller-follower.md), or [regions that were all full at once](C5b-all-regions-full.md).

**Tests.** `TestDeletedSpansAreFreedWithNoFurtherWrites`, `TestOtherRegionsWritesWaitWhileADiskIsExhausted` and `TestWhenADiskCountsAsFull`.
On file systems of 2,600 MiB, filled in a cut, the region took writes again at the first try, 30 s after the heal:
one run with one machine, and one with three once compactions were no longer paced.

**Cost.** Writes are refused earlier: on a disk of up to 40 GiB, once the stores take three fifths of it.
