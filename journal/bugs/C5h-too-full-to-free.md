# C5h: disks can still be too full to free themselves (open)

**How it shows.** In scripts, in two ways. Nothing is lost, and all goes on once the volumes are grown.

- Two or more regions are exhausted, and have a spent disk or no room for a compaction. Neither takes the other's backlog.
- A region loses power with under an eighth of its reserve, or runs down to that before it has caught up with the strong log. Or its disks are spent, and its members need a snapshot of each other's regional log. It does not come back.

**Found by** the developer of the fixes of [C5d](C5d-no-room-for-each-other.md) and [C5g](C5g-spent-region-power-cut.md), as what they leave.

**Cause.** Each step that frees room first takes some.

**What was mended** (`host/watch.go`). A disk of under about 12 GiB took other regions' writes until it had no room for a compaction, so it could fill itself into the first case.
It now counts as exhausted while it has room for one and a half, and then goes on in step, as a large disk does. It pays by taking a fifteenth of its size in other regions' writes
once it is full, where it took a sixth. `TestADiskOfAnySizeThatIsExhaustedHasRoomToGoOnInStep` replaces a test that demanded the old thresholds.

On real processes, two regions on 700 MiB were filled in cuts by their own writes and a third region's. They took writes again within 10 s of the heal, in two runs with the change
and in two without. So the gain is shown only by the thresholds and the scripts.

What is left mostly takes something else that eats the reserve, such as another program's files. Holding the whole reserve as a file was reasoned about: whatever filled the disk would take that too, once it was given up.

**Open.** To go on regardless was tried for the first, and left the disks fuller: see C5d. To keep backlogs in files of their own, which can be deleted with no compaction, would mend it, unless the data themselves do not fit.
The second needs a region to recover by a strong log of which it has no current copy, which is a new rule of recovery. Neither was tried.

**Tests.** `TestExhaustedRegionsWithNoRoomToCompactFreeTheirBacklogs` and `TestARegionWhoseDisksAreBareFreesThemAfterAPowerCut`, marked as known to fail.
