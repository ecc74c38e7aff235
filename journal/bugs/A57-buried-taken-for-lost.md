# A57: A struck region on a snapshot took a buried write for a lost one

**Found by** a tester who attacked the second form of the fix of A28, on real processes.

**How it showed.** The strong log had lost nothing. A struck region returned on a snapshot, and refused everything until it was emptied. Or it recovered, and keys that it had once written refused writes with ids.

**Cause.** The snapshot's stream still had strong writes that had since been deleted, and whose tombstones were buried. The vetting took whatever the agreed state lacked for lost.

**Fix.** It passes over the stream up to the agreed floor. Every region has had that much, so the other two have accounted for it.

**Test.** `TestAStruckRegionOnASnapshotTakesNoBuriedWriteForALostOne`.

**Cost.** None. The bug was never in a release.
