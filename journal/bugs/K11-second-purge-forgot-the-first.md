# K11: One region kept a strong write that two purges had given up

**Found by** reasoning, in [L34](L34-lost-write-out-of-order.md), and since shown in the simulator.

**How it showed.** Only `eu`'s newer disks had a lost publication. `ap` purged it, sent part of its stream to `us`, went back to disks from before the purge, and purged again.
When `eu` returned on its newer disks, it alone counted the increment, for good.

**Cause.** The second purge's epoch replaced the first one's, and its ending named only what the second had rewritten. `eu`'s stream ended before that.

**Fix.** From version 4, a purge also speaks for any earlier one that it finds in the lineage of the table that it copies. That table has the most of the stream that ever left, so it knows of every purge that matters.

The first script passed without the fix. If `us` has all of the stream, `ap`'s old disks take it back, and the first ending with it.

**Cost.** None.

**Test.** `TestARegionThatGoesForwardDropsWhatOnlyTheFirstOfTwoPurgesHasRewritten`.
