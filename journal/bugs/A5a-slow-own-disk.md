# A5a: a region whose disks were all slow refused strong reads

**Found by** a developer who was making or attacking a related fix.

**How it showed.** In the simulator, with all three of a shard's disks in one region taking a second to sync, strong reads there failed whatever their timeout, while other regions wrote.

**Cause.** A replica applies only what it has written. The strong log's quorum was prompt, so its timers did not stretch: a read started again every 0.8 s, and the replica counted as not keeping up.

**Fix.** A log's `Slowness`, and the time in which a replica must keep up, allow for the replica's own disk.

**Test.** `TestARegionWhoseDisksAreAllSlowServesStrongReads`.

**Cost.** A node with a slow disk is later to report that it is catching up. It reports that it is unwell as soon as before.
