# L5e: A restore that stood still wrote into the next cluster at its addresses

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A restore was suspended while it waited for a region. The cluster was founded anew, and took a write. The restore then went on, imported all 20,000 keys into it, and succeeded.

**Cause.** No step named its cluster, so [L5b](L5b-restore-over-a-recovery.md)'s fix took the new one for a recovery.

**Fix.** Every step of a backup or a restore carries the id that the first answer gave. A node of another cluster refuses it, and that ends every wait.

**Test.** `TestARestoreWritesNothingToTheNextClusterAtItsAddresses`.

**Cost.** Those messages have one more field, so the program must be of the nodes' release, as it always had to be. The files of a backup have not changed.
