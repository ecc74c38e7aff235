# C5h: disks can still be too full to free themselves (open)

**How it shows.** In scripts, in two ways. Nothing is lost, and all goes on once the volumes are grown.

- Two or more regions are exhausted, and have a spent disk, or under 16 MiB for each of its shards. Neither takes the other's backlog.
- A region loses power with under an eighth of its reserve, or runs down to that before it has caught up with the strong log. Or its disks are spent, and its members need a snapshot of each other's regional log. It does not come back.

**Found by** the developer of the fixes of [C5d](C5d-no-room-for-each-other.md) and [C5g](C5g-spent-region-power-cut.md), as what they leave.

**Cause.** Each step that frees room first takes some.

**What was mended** (`host/watch.go`). A disk of under about 12 GiB took other regions' writes until it had no room for a compaction, so it could fill itself into the first case.
It now counts as exhausted while it has room for one and a half, and then goes on in step, as a large disk does. It pays by taking a fifteenth of its size in other regions' writes
once it is full, where it took a sixth. `TestADiskOfAnySizeThatIsExhaustedHasRoomToGoOnInStep` replaces a test that demanded the old thresholds.

On real processes, two regions on 700 MiB were filled in cuts by their own writes and a third region's. They took writes again within 10 s of the heal, in two runs with the change
and in two without. So the gain is shown only by the thresholds and the scripts.

What is left mostly takes something else that eats the reserve, such as another program's files. Holding the whole reserve as a file was reasoned about: whatever filled the disk would take that too, once it was given up.

**No room for a compaction no longer stops them.** Exhausted regions used to take nothing once a compaction of the whole store might not fit, since going on had left disks fuller in [C5d](C5d-no-room-for-each-other.md).
A backlog has since got tables of its own, which Pebble deletes unread once they are trimmed, and logs are bounded by the disk. So it was tried again, on real processes.
Three regions were filled in a cut, on tmpfs. Another file then took the room, and the cut was healed. Each row is one run.

| rule | nodes | backlog, shards and free room of each | outcome |
| --- | --- | --- | --- |
| room for a compaction, as it was | 3 | 143 MiB, 2, 120 MiB | Nothing moved in 70 s. |
| none | 3 | the same | Writes were taken after 35 s. |
| none | 3 | 114 MiB written slowly, 12, 95 MiB | The same after 45 s, but a disk was down to 1 MiB on the way. |
| none | 3 | 381 MiB with no tables of its own, 6, 260 MiB | The same after 65 s. |
| none | 9 | 66 MiB, 6, 65 MiB | In each of two runs, one or two nodes used their last byte, and stayed so. No region took writes in 90 or 120 s. |
| 48 MiB for each shard | 3 | 381 MiB with no tables of its own, 6, 300 MiB | It took a few steps, and stood still at 261 MiB. |
| **16 MiB for each shard** | 9 | 143 MiB, 3, 140 MiB | Writes were taken after 55 s. |

So they now go on with either room for a compaction, or 16 MiB for each shard. That is what can be on its way when they stop. [The patch with no rule](C5h-no-rule-at-all.patch) is kept.
It costs this: regions whose data really do not fit go on until a disk is spent, or has only that much.

**Open.** Regions with less room still take nothing, for the reason that the fifth row shows.
The second case needs a region to recover by a strong log of which it has no current copy, which is a new rule of recovery. That was not tried.

**Tests.** `TestADiskWithRoomForAStepGoesOnWithNoneForACompaction`, and `TestBacklogsAreFreedWithNoRoomToRewriteThem` for what it rests on.
`TestExhaustedRegionsWithNoRoomToCompactFreeTheirBacklogs` and `TestARegionWhoseDisksAreBareFreesThemAfterAPowerCut` are marked as known to fail.
