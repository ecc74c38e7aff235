# L5h: A region that went back just after a restore denied restored keys

**Suspected by** a tester, from the code, and then shown in the simulator.

**How it showed.** A region's reports were lost for the second or so that a small restore took. When that had succeeded, the region was put back on snapshots from before it.
It recovered within a second, and told requests with no token that restored keys did not exist. The same came of snapshots taken during the restore, when one shard had received its part and did not yet show it.
With snapshots from before the restore and no lost reports, it did not show in 16 runs.

**Cause.** A region that recovers waits for its own writes, and for whatever needs a copy of a table. It does not wait for what another region's stream can still bring, since tokens guard that.
But restored keys are in no token, and not in the agreed state.

**Fix.** A restore ends only when all three regions have trimmed its writes from their streams. A region that recovers [must show all that another has trimmed](L5i-two-regions-back-into-a-restore.md).

The first form of this left recovery alone, and added a seal to each stream: a write that changed nothing, so that disks which lacked it needed a copy. That did not help if a second region went back too (L5i), and the fix of that made it needless.
A tester also made a restore hang by it, with a strong-only prefix that covered its key. That tester showed the bug on real processes too: 75 denials with no fix, and none in 1,800 answers with either form.

**Tests.** `TestARegionThatGoesBackJustAfterARestoreDeniesNoKey`, `TestARegionThatGoesBackIntoARestoreDeniesNoKey` and `TestARestoreWaitsUntilEveryRegionHasTrimmedIt`, with the mutants `restore-trimmed`, `resume-behind-hidden` and `restore-untrimmed`.

**Cost.** A restore takes longer by the wait for a trim, which a quiet log makes once a second. It also waits while a region's reports are lost, or a table is being copied.
The program has one more verb for the nodes, `TRIMMED`. Nothing stored, and nothing between nodes, has changed.
