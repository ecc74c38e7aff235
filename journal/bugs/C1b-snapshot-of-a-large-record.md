# C1b: a snapshot with a large record never got through

**Found by** a developer who was making or attacking a related fix.

**How it showed.** In the simulator, once links had a speed. A follower needed a snapshot while a cut kept a wide deletion in the stream. A minute later it had none.
The script is scaled to a record at the bound on links of a gigabit.

**Cause.** A record is one row, and a page ended with a whole row. While that frame was on its way the source seemed silent, so
the follower gave up after a third of a second, began again, and came to the same row.

**Fix.** A page of over four times the usual size goes in pieces, which the receiver asks for one at a time.

**Tests.** `TestASnapshotWithALargeRecordGetsThrough`, which failed without the fix, and `TestTheLargestRowGoesInSmallFrames`, at the bound.

**Cost.** A request for a page and its answer each have one more number. A large page takes a round trip for each piece.
