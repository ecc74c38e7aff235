# C1c: one piece of a snapshot could still silence its source

**Found by** a developer who was making or attacking a related fix.

**How it showed.** In the simulator, with [C1b](C1b-snapshot-of-a-large-record.md)'s script scaled to links of 100 megabits. After five minutes the follower had no snapshot.

**Cause.** A piece was 4 MiB. On such a link that takes longer than the third of a second for which a follower waits for a silent source, so it began again, every half second.

**Fix.** A piece is twice a page, 2 MiB within a region, which is what a page that ends with the largest value comes to anyway.

**Test.** `TestASnapshotWithALargeRecordGetsThroughLinksOfAHundredMegabits`, which failed without the fix.

**Cost.** A large record takes twice as many round trips. By the same arithmetic, a region's machines still need over 50 megabits between them to pass such pages.
