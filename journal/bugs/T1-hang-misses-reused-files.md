# T1: `fault hang` missed reused log files

**Found by** the review of 0b1e928.

**How it showed.** With two of a region's three disks "hung", writes were still acknowledged and `status` named nothing.
It happened only once a node had taken a few megabytes, so a test that hung a disk under load might hang nothing.

**Cause.** The fault wraps the file system in Pebble's `errorfs`, which returns the file of `ReuseForWrite` unwrapped.
A store soon writes every write-ahead log into the file of an old one.

**Fix.** `faults.hangingFS` wraps that file too.

**Test.** `TestAHangHoldsUpEveryKindOfFile`, which fails for a reused file without the fix.

**Cost.** None: only a local cluster has the wrapper.

**Run again with the fix,** once each, and all passed: the scenarios `late-hang` and `hung-disk`, `TestANodeGivesUpItsPlaceWhileItsDiskHangs` and `TestAHungDiskAndARestart`.
