# C5e: a restart beside a follower with a spent disk stopped the shard for good

**Found by** a developer who was making or attacking a related fix.

**How it showed.** In a script. One follower [sat out](C5a-smaller-follower.md) with its disk spent, and the other was killed and started again. The shard took no more writes in that region, though two of its machines had room.

**Cause.** The swap of the restarted member needed the spent one, which would never catch up. A bootstrap would have done without it. But it still answered heartbeats, so the leader stayed,
and its answers to probes showed a voter that could help with an election and a swap.

**Fix.** A member that is spent and lags behaves as one that is fetching a snapshot: it sends nothing to Raft, and its answers say that it can acknowledge nothing. The rules of recovery are unchanged.

**Test.** `TestAMachineRejoinsBesideAFollowerThatHasNoRoomToCatchUp`, which fails without the fix. It was not run on real processes.

**Cost.** A leader that needs such a member now steps down. So if the third machine is dead, the spent one cannot trade its copy for the leader's until that machine is back.
