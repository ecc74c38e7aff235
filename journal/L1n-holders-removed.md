# L1n: A shard map that had been given up has removed the machines with the data (open)

**Found by** the developer who mended [L1m](L1m-map-given-up.md), by reading.

**How it shows.** All of a shard's machines are replaced and removed. The whole cluster then starts again on empty disks, which is to say on its founding map, and takes a write.
One of the successors returns with the later map. The others take that, found the shard, and answer without the write. It stays on the old machines.

**Cause.** A log that starts again asks the machines outside its roster what they hold, but no node talks to one that its map has removed. Nor does it wait for those that the map calls dead.
A cluster that has recovered and has a leader for its first shard does not take the map, so this needs the disk to return before that, or disks that were all empty.

| tried | verdict |
| --- | --- |
| Wait for removed machines too | They are normally gone for good, so every power cut after two replacements would need an operator |
| Wait only if the best log has not seen the move | The disk that returns has seen it. To its new holders the history looks just like the loss of their own disks |
| Let removed machines be heard | Removal is how a stolen machine is shut out, and it could then replace a shard's data |

**Test.** `TestAMapThatWasGivenUpAndHasRemovedTheHoldersLosesNothing`, which is expected to fail.
