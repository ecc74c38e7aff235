# A2: A restart beside a machine that was refilling stopped the shard

**Found by** the review of 0b1e928.

**How it showed.** One machine was copying a snapshot and a second restarted. Two proven, whole logs were up, but writes were refused until the copy ended.

**Cause.** The copier counted as a voter that could elect, so nobody bootstrapped. It also answered heartbeats, which kept in office a leader that could commit nothing.

**Fix.** A member says that it is copying, which counts as slow, and it sends no Raft messages meanwhile.

**Test.** `TestARestartBesideAMachineThatIsCopyingDoesNotBlock`.

**Cost.** The bootstrap gives the copier a new ID, so its copy begins again. Answers have one more field.
