# C5e: a restart beside a follower with a spent disk stopped the shard for good (open)

**How it showed.** In a script. One follower [sat out](C5a-smaller-follower.md) with its disk spent, and the other was killed and started again. The shard took no more writes in that region, though two of its machines had room.

**Cause.** The swap of the restarted member needed the spent one, which would never catch up. A bootstrap would have done without it. But it still answered heartbeats, so the leader stayed,
and its answers to probes showed a voter that could help with an election and a swap.

**Test.** `TestAMachineRejoinsBesideAFollowerThatHasNoRoomToCatchUp`, marked as known to fail.
