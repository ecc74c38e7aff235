# L5b: a restore succeeded although the home region had lost most of it

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** The home region was cut off during a restore, and came back on empty disks. The program said that it had restored 60,000 keys. Every region lacked 46,000, and a strong `SET NX` took a hold that was in the backup.

**Cause.** A restore waited until every replica had passed the vector of its writes. A region that recovers closes its time over what it has lost, so they all did.

**Fix.** Every such recovery starts an epoch. After the wait, a restore compares the home region's epochs with those from before its import, and imports again if any differs. It fails after three attempts.

**Tests.** `TestARestoreOutlivesTheDisksThatItWroteTo` on real processes, and `TestARestoreImportsAgainIfTheHomeRegionHasRecovered` with the mutant `restore-epoch`.

**Cost.** One more round of questions. A power cut of the home region, which loses nothing, also has the backup read and sent again.
