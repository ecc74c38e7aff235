# C5f: a region whose disks were spent did not come back from restarts

**Found by** a developer who was making or attacking a related fix.

**How it showed.** In a script. All three of a cut-off region's disks were spent on its backlog, and the processes were restarted, together or in turn. The region then refused reads too, and never sent its backlog after the heal.

**Cause.** [A spent member](C5a-smaller-follower.md) that lags does not catch up. But every restart leaves a member short of the entries that let it back in, and those few bytes counted as lagging.

**Fix.** An answer to a probe says from which index a log lacks only one chunk, of 256 KiB. A member that reaches so far does not lag.

**Test.** `TestARegionWhoseDisksAreSpentFreesThemAfterRestarts`, which fails without the fix. It was not run on real processes.
Storms now exhaust disks too, with `STORM_WITH=room`.

**Cost.** One more number in an answer. A spent disk may take a chunk for each of its logs.

**What is left.** A power cut is [C5g](C5g-spent-region-power-cut.md).
