# A4d: the oracle owed service while the best log was on a hung disk

**Found by** the review of 0b1e928.

**How it showed.** Seed 3003399 of e5ec1db. Two machines rebooted, and the third's disk had hung with three entries on it that they lacked. The shard waited, rightly, and the run failed.

**Cause.** The model took a hung member's answer for enough to bootstrap with every member present. It is not if that member has the best log, since it cannot propose.

**Fix.** The oracle reads the synced part of each disk, and excuses a log only while a hung disk has more of it than every other. A node's own word counts for nothing, and `status` must still name the machine.

**Test.** `TestAHungDiskIsWaitedForOnlyIfItHasTheBestLog`, which also shows that a hung disk that is level with the others excuses nothing. The seed passes at e5ec1db with this change.

**Cost.** None.
