# A5: once a commit took 400 ms, every write with a `ONCE` id failed

**Found by** the review of 0b1e928.

**How it showed.** With two of a shard's disks taking 0.8 s to sync, ten writes of ten with no id succeeded, and ten of ten with an id ended `UNKNOWN`.

**Cause.** A write that may be repeated was given up after 400 ms, or 250 ms if forwarded, and an attempt that was given up answers nobody when it commits.
The allowance for a slow quorum measured only the network.

**Fix.** Every frame says how long a write to its sender's log takes at present, and the round trip to a quorum includes that. So every timer that stretches for a laggard
stretches for a slow disk. For slowness of any other cause, each attempt gets twice the time that the call has taken.

**Tests.** `TestAWriteWithAnIDOutlastsASlowCommit`, and `TestASlowDiskCostsAWriteWithAnIDNoAttempt`, which doubling alone does not pass.

**Cost.** Two bytes in a frame. A leader that fails while most disks are slow is replaced later, by two of their syncs. A call that has already waited is slower to repeat an attempt that was really lost.
