# C5g: a region whose disks are spent does not come back from a power cut (open)

**How it shows.** [C5f](C5f-spent-region-restarts.md)'s case, with the machines rebooted. The region's log waits for the other regions, also after the heal, and its backlog stays until the disks have room. Nothing is lost.

**Cause.** Without its mementos the log must be founded again, which is entered in the strong log. A region that is spent sits out of that log, since the other two are a majority.

**Open.** No fix was tried. To catch up would take all the strong writes that were made abroad during the cut, and a disk with no room at all [stays full](C5-full-disk.md).

**Test.** `TestARegionWhoseDisksAreSpentFreesThemAfterAPowerCut`, marked as known to fail.
