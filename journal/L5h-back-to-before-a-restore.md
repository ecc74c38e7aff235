# L5h: A region that went back just after a restore denied restored keys

**Suspected by** a tester, from the code, and then shown in the simulator.

**How it showed.** A region's reports were lost for the second or so that a small restore took. When that had succeeded, the region was put back on snapshots from before it.
It recovered within a second, and told requests with no token that restored keys did not exist. The same came of snapshots taken during the restore, when one shard had received its part and did not yet show it.
With snapshots from before the restore and no lost reports, it did not show in 16 runs.

**Cause.** A region that recovers waits for its own writes, and for whatever needs a copy of a table. It does not wait for what another region's stream can still bring, since tokens guard that.
But restored keys are in no token, and not in the agreed state.

**Fix.** Once every region shows the backup, the restore adds a seal to each shard's stream: a write that changes nothing. It ends only when all three regions have trimmed that from their streams.
Disks that lack the seal then need a copy before they serve. Disks that have it are from after the region showed the backup.

That left [L5i](L5i-two-regions-back-into-a-restore.md), where a second region goes back too.

**Tests.** `TestARegionThatGoesBackJustAfterARestoreDeniesNoKey`, `TestARegionThatGoesBackIntoARestoreDeniesNoKey` and `TestARestoreWaitsUntilEveryRegionHasLetGoOfItsSeal`, with the mutants `restore-trimmed`, `restore-seal-streamed` and `restore-seal`.

**Cost.** A restore takes longer by the wait for a trim, which a quiet log makes once a second. It also waits while a region's reports are lost, or a table is being copied.
The program has two more verbs for the nodes, `SEAL` and `TRIMMED`. Nothing stored, and nothing between nodes, has changed.
