# A211: A leader on a slow link kept its leads, and stopped its region

**Found by** an independent test of the system's limits, on real processes.

**How it showed.** The machine that led every shard was held to 20 Mbit/s, on a link where connections take turns. Its neighbours' clients went from 2,200 answers a second to none, and it made no handover.
Behind one shared queue it handed over, and took the leads back 27 times in 50 s.

**Cause.** `neighboursLag` excuses a node if another region answers it 30 ms sooner than its nearest neighbour does, since a slow node would make every round trip longer alike.
But each connection has its own queue. Those to the followers held the log, and took 13 s. Those abroad held only pings, and took 46 ms.

**Fix.** Followers that answer each other far sooner than their leader does elect another, and it is not preferred again for some minutes. [The design](../slow-machines.md) has what failed, and the cost.

**Tests.** `TestALeaderWhoseQueuesToItsNeighboursGrowHandsOver`, and `TestALeaderOnAThinLinkHurtsNobodyElse` over a grid of regions, loads and rates.
`TestLinksThatAreAllThinDoNotPassTheLeadsRound` guards against the opposite fault.
