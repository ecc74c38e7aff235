# A23: a move that waited in one region kept another from rebuilding a dead machine

**Found by** a tester who attacked the fix of L12d, on real processes.

**How it showed.** A drain in `eu` waited for a dead machine, as it must. A machine of `us` then died, and only three of its six replicas were rebuilt. A second death there stopped two shards.

**Cause.** A shard's move ends in all regions at once. So the moves that `us` had finished still counted as under way, and their machines as too busy to take more.

**Fix.** For a dead machine's places, a shard that is also moving in another region makes nobody busy.

**Test.** `TestAMoveThatWaitsAbroadHoldsUpNoRebuilding`.

**Cost.** With dead machines in two regions, an heir may copy several shards at once. A drain of a living machine still waits its turn behind such a move.
