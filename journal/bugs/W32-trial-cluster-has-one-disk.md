# W32: A trial cluster acknowledges writes from one disk (open)

**Found by** an independent reading of the promises against their history. It had been added as a limit, which narrowed P5.

**How it shows.** With one machine in each region, `ap` acknowledges a causal write in a cut, and loses it with its disk.

**Cause.** The region has no second machine.

**Why no fix is possible.** Cut such a region off, and send it a causal write. P10 says that it is served, and the only disk in reach is its own. P5 says that it is then on two machines there, and there is one.
So whatever the node does breaks one of them. Only refusing the cluster keeps both, and the released manual offers it, by `init --trial` and `dev --nodes 1`, and says that it acknowledges from one disk.

| option | why not |
| --- | --- |
| Acknowledge once a second region has the write | It is still on one machine in its region. Every weaker write would cross regions, and none would work in a cut, which is what a trial is there to show |
| Do so only while a region is in reach | The loss that the test shows is in a cut, and would stay |
| Keep two copies on the one machine | They go with the same disk |
| Have `dev --nodes 1` start two nodes in each region | They share a disk too, and scripts count its nodes. `init --trial` has no second machine to start one on |
| Refuse such clusters | Those that exist could not be upgraded, and their stored data must open in every later release. Nobody would gain: `init` already refuses one unless given `--trial` |

**Test.** `TestATrialClustersWeakerWriteOutlivesOneDisk` is marked as a known bug.
