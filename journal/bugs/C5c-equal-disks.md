# C5c: regions of three machines that were all full ran down to their last byte

**Found by** a developer who was making or attacking a related fix.

**How it showed.** [C5b](C5b-all-regions-full.md) again, with three machines to a region, on ext4 of 1,000 MiB each. A minute after the heal four of the nine had 0 bytes free, and they stayed so.
With the first fix of [C5a](C5a-smaller-follower.md), three had.

**Cause.** A compaction of either store took the last bytes and then waited for more, keeping what it had written. The logs waited behind it, so nothing could ever be freed.
C5a's fix added to that: the first of three equal disks to be exhausted sat out, and the other two kept a long log for it.

**Fix.**

- A compaction that runs out of room is given up, Pebble deletes its output, and the store starts no other for 3 s (`pebblestore/patient.go`).
- A member that is in step sits out only if the others are not even full, or if its own disk is spent.
- A full node keeps a sixteenth of the usual log for a member that lags.

**Tests.** `TestACompactionThatRunsOutOfRoomGivesItBack`, `TestMembersWithEqualDisksKeepTogether` and `TestAFullNodeKeepsLittleLogForALaggard`.
In two runs of the first case, on a saturated machine, no disk stayed at 0 bytes, and eleven compactions were given up. In one, every region took writes 64 s after the heal and every node had all the data,
but one node still counted as full at 92 s, with 200 MiB in a state store that had no backlog left. The other met [C5d](C5d-no-room-for-each-other.md).

**Cost.** The work of a compaction that is given up is lost, and may be lost again every few seconds. A laggard of a full node needs a snapshot sooner.
