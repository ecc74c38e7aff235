# A4e: a machine that had left a slow log could not find its leader

**Found by** a developer, with the simulator's seeds or storms.

**How it showed.** Seeds 100001395 and 100004359 of 376e02e with `--lasting`. A machine was drained beside a dead one, and the other two had slow disks. Strong requests at the drained machine got `NOQUORUM` at once, though the leader served them.

**Cause.** Its vote had moved, but it kept its replica, since the move waited for the dead machine. A node with a replica asks that who leads, and this one heard from nobody.
So the node forwarded at random, and took the shard for leaderless. One request that ran out of time opened the breaker, which then refused whatever the unwell follower declined.

**Fix.** A node whose replica has left the log goes by what the others' replies say of the leader, like one that has no replica.

**Test.** `TestALeaverThatHasLostItsVoteFindsTheLeader`. Both seeds pass at 376e02e with this change.

**Cost.** None.
