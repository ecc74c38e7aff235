# C5h: disks can still be too full to free themselves (open)

**How it shows.** In scripts, in two ways. Nothing is lost, and all goes on once the volumes are grown.

- Two or more regions are exhausted, and have a spent disk or no room for a compaction. Neither takes the other's backlog.
- A region loses power with under an eighth of its reserve, or runs down to that before it has caught up with the strong log. Or its disks are spent, and its members need a snapshot of each other's regional log. It does not come back.

**Found by** the developer of the fixes of [C5d](C5d-no-room-for-each-other.md) and [C5g](C5g-spent-region-power-cut.md), as what they leave.

**Cause.** Each step that frees room first takes some.

**Open.** To go on regardless was tried for the first, and left the disks fuller: see C5d. To keep backlogs in files of their own, which can be deleted with no compaction, would mend it, unless the data themselves do not fit.
The second needs a region to recover by a strong log of which it has no current copy, which is a new rule of recovery. Neither was tried.

**Tests.** `TestExhaustedRegionsWithNoRoomToCompactFreeTheirBacklogs` and `TestARegionWhoseDisksAreBareFreesThemAfterAPowerCut`, marked as known to fail.
