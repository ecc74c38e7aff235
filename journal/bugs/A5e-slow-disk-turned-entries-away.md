# A5e: a follower with a slow disk turned entries away, and a commit took three syncs

**Found by** a developer whose change gave a script's seeds other runs.

**How it showed.** With two of a shard's disks taking 0.8 s to sync, about one write in a hundred took over 2.4 s and ended `UNKNOWN`. `TestASlowDiskCostsAWriteWithAnIDNoAttempt` failed so under two seeds of 24.

**Cause.** A follower ignores entries once a write has waited a second, to bound its memory while its disk is stuck. On such a disk a write waits that long as a rule: for the sync under way, and then for its own.
The entries came again when the first had ended, in time only for the sync after the next.

**Fix.** It ignores them after three seconds, which is about when the disk counts as hung.

**Test.** `TestASlowDiskTurnsNoEntriesAway`.

**Cost.** A follower whose disk is stuck keeps up to three seconds of frames, and not one. The bound of 4,096 writes is as before.
