# A211: A leader on a slow link keeps its leads, and stops its region

**Open. Found by** an independent test of the system's limits, on real processes.

**How it shows.** The machine that led every shard was held to 20 Mbit/s, on a link where connections take turns. Its neighbours' clients went from 2,200 answers a second to none, and it made no handover.
Killing it brought them all back within seconds. The same limit on a follower cost nothing.

**Cause.** `neighboursLag` excuses a node if another region answers it 30 ms sooner than its nearest neighbour does, since a slow node would make every round trip longer alike.
But each connection has its own queue. Those to the followers held the log, and took 13 s. Those abroad held only pings, and took 46 ms.

**Why it is open.** With the excuse removed, the node handed over. But the excuse protects a sound leader beside slow neighbours, and no narrower rule was built.
One would give no excuse while the neighbours say that they answer each other promptly.

**Test.** `TestALeaderWhoseQueuesToItsNeighboursGrowHandsOver`, which is expected to fail. A growing delay stands for the queues, since the simulator cannot limit one machine's rate.
