# R21: A lost `SET` returns over a later `SET` and `DEL`

**Open. Found by** a reading of the fix of [R1](R1-own-disks-return.md), and shown in the simulator. It has not been run on real processes.

**How it shows.** A region goes on from snapshots that lack a `SET`. A client sets that key again, and deletes it. A minute later the region's own disks return, and the key has the first value.

**Cause.** The later writes have been collected, so the [redo](../holes.md#bringing-the-writes-back) cannot tell the key from one that nobody has written since.

**Why it is open.** No fix was built. One would have to keep tombstones for as long as such disks may return, and nobody knows at the recovery that there are any.

**Test.** `TestASetThatComesBackYieldsToALaterOneThatWasDeleted`, which is expected to fail.
