# D6: Small disks that plain writes had filled refused deletions

**Found by** an independent test of storage, on volumes of 300 MiB.

**How it showed.** Clients wrote until they were refused. Every region then refused `DEL` too, for good, with up to half of each volume free.

**Cause.** A small disk is full when the state takes a third of it, and was exhausted at two fifths. The writes that had been acknowledged and not yet saved were more than that gap.
An exhausted shard took no deletion, so nothing could become garbage. The thresholds allowed for a compaction that rewrites the whole state, which sorted runs do not need.

**Fix.** Clients' writes stop where they did. The later thresholds now go by the room that the stores need in order to free space, which leaves out the runs (`workingRoom`).
And an exhausted shard takes deletions while it has no backlog, and no member is spent.

**Cost.** Other regions' writes can fill more of a small disk. A single member that live data has exhausted still sits out, and does not get the deletions that the others take.

**Tests.** `TestASmallDiskThatIsHalfFullOfRunsCanFreeItself` and `TestExhaustedDisksWithNoBacklogTakeDeletions`.
