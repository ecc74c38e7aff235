# C5g: a region whose disks were spent did not come back from a power cut

**How it showed.** [C5f](C5f-spent-region-restarts.md)'s case, with the machines rebooted. The region's log waited for the other regions, also after the heal, and its backlog stayed until the disks had room. Nothing was lost.

**Found by** the developer of C5f's fix, in a script.

**Cause.** Without its mementos the log must be founded again, which is entered in the strong log. A region that is spent sat out of that log, since the other two are a majority. It was keeping room with which it could free nothing.

**Fix** (`consensus/room.go`). While a shard's regional log has no leader or is reconciling, a spent member of its strong log acts as one that is only exhausted: it catches up unless a neighbour has room to.
It stops when its disk is **bare**, with under an eighth of its reserve, so that `trust-disks` could still be logged. The rules of recovery are unchanged.

**Tests.** `TestARegionWhoseDisksAreSpentFreesThemAfterAPowerCut`, `TestASpentRegionCatchesUpWithTheStrongLogOnlyUntilItHasRecovered`, and `TestARegionThatAwaitsTheStrongLogKeepsTheLastOfItsRoom` for the fix's own danger.
On real processes, one to a region on tmpfs of 1,000 MiB, the region had sent nothing 60 s after the heal. With the fix it took writes again after 20 s (one run each).

**Cost.** A spent region whose log waits, for whatever reason, may use another eighth of its reserve on strong writes. A frame's byte for room has one more value, so [the formats were raised](C16-formats-not-raised.md).

**What is left** is [C5h](C5h-too-full-to-free.md).
