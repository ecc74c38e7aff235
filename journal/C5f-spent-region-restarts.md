# C5f: a region whose disks were spent did not come back from restarts (open)

**How it showed.** In a script. All three of a cut-off region's disks were spent on its backlog, and the processes were restarted, together or in turn. The region then refused reads too, and never sent its backlog after the heal.

**Cause.** [A spent member](C5a-smaller-follower.md) that lags does not catch up. But every restart leaves a member short of the entries that let it back in, and those few bytes counted as lagging.

**Test.** `TestARegionWhoseDisksAreSpentFreesThemAfterRestarts`, marked as known to fail.
