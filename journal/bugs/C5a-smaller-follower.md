# C5a: a follower with a smaller disk filled it, and stayed full

**Found by** a developer who was making or attacking a related fix.

**How it showed.** One of a cut-off region's three machines had a file system of 700 MiB, and the region took 900 MiB of writes. That machine ran down to 0 bytes free, and still had none 40 s after the heal.
The other two refused nothing. A node that was copying a shard could do the same.

**Cause.** Only a leader looked at its room. A follower stored whatever its leader committed, and with no room could not log the entries that would let it drop its backlog.

**Fix** (`consensus/room.go`). Each node tells its peers how short it is: full, exhausted with half of [the reserve](C5-full-disk.md) gone, or spent with three quarters.

- An exhausted member sits out if the others are a majority without it. It keeps its copy and its vote, takes no entries, and serves nothing.
- It then never hears that its backlog may go. So once the leader's is under a quarter of its own, it fetches the leader's snapshot, for one group at a time, and drops the old copy when it has the new one.
  It gives up one that is larger than its own backlog, which might free nothing.
- If it has been needed for 2 s it goes on, and the shard refuses writes and other regions' streams instead. A shard also refuses clients' writes if most of its members are full.
- A spent member does not catch up even when it is needed. It takes only a snapshot that is an eighth of the backlog that it frees.
- No shard is copied onto a full node, and a copy that exhausts the disk is dropped.

Two other ways lost. To erase the copy would always free the room, but it may be one of only two. To refuse writes for any follower's sake would let one small disk stop a sound majority.

The first try had no wait of 2 s, and allowed a spent disk no snapshot. On a busy machine a restarted follower then took 150 MiB of entries while it should have sat out, and stayed full.

**Tests.** `TestAFollowerWithAnExhaustedDiskKeepsItsLastRoom` and those after it in `internal/harness/sim/full_disk_test.go`. The mutant `sits-out-serving` has the member answer from its stale copy.
The first test now gives the room back before its scene ends, since every scene ends by requiring all nodes to be ready.

On real processes, with ext4 of 700 MiB and the first case's load:

| small disks | least free | refused | healthy after the heal |
| --- | --- | --- | --- |
| one (first try) | 27 MiB | nothing | 17 s |
| one, killed before the heal (two runs) | 106 MiB | nothing | 17 s |
| two (first try) | 127 MiB | all writes past 200 MiB | 17 s |

With the first try, an `add` of such a node to a region with 1 GiB of data left it at least 294 MiB, and waited. That it goes on once there is room was shown only in the simulator.

**Cost.** While a member sits out, new writes are on two disks, and if one of those machines fails the shard waits 2 s and then for the catching up, or for that machine. A shard with two full members refuses writes at its third node too.
A frame's header has one more byte, and an answer to a probe one more number.

**What is left.** A disk that is too small for the data itself stays behind until it is grown, and so does one whose shards have more data than backlog. Equal disks that all fill are [C5c](C5c-equal-disks.md).
