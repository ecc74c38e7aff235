# W32: A trial cluster acknowledges writes from one disk (open)

**Found by** an independent reading of the promises against their history. It had been added as a limit, which narrowed P5.

**How it shows.** With one machine in each region, `ap` acknowledges a causal write in a cut, and loses it with its disk.

**Cause.** The region has no second machine.

**Why it stays.** The only fix is to refuse weaker writes, or such clusters. The released manual offers them, by `init --trial` and `dev --nodes 1`, so either would break those who follow it.

**Test.** `TestATrialClustersWeakerWriteOutlivesOneDisk` is marked as a known bug.
