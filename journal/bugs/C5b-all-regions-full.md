# C5b: regions that were all full of backlog stayed full after the heal

**Found by** a developer who was making or attacking a related fix.

**How it showed.** Three regions of one machine, on file systems of 1,500 MiB, were cut off from each other and written to until they refused.
Ten seconds after the heal two had 0 bytes free. They still had after 150 s, and no region took a write.

**Cause,** from the sizes. Each region takes in two backlogs while it can give up one, so each used the half of [the reserve](C5-full-disk.md) that is for other regions' writes.
The other half was a third of the stores, but a small store is compacted whole, and the backlog in it was still needed. The compaction took the last bytes, and the log waited behind it.

**Fix.** The reserve is at least twice what a compaction can write, which is taken to be the state store, up to 2 GiB. That figure is an estimate, and nothing holds Pebble to it.

**Test.** `TestOtherRegionsWritesLeaveRoomForACompaction` checks the arithmetic. In the first case, all regions now took writes again at the first try, 10 s after the heal. On 7,000 MiB they did after 40 s (one run each).

**Cost.** A disk of under 10 GiB refuses writes earlier, and one of under 6 GiB once the state store takes about a third of it.
