# F4t: Rebooted machines outvoted one that had measured the outage

**Found by** a reading of the promises against their history. With [F4s](F4s-empty-node-leaps-time.md), "all machines reboot" in F4r had become "most".

**Was the code worse?** No: the earlier words were untrue. Before F4s, an uptime bound only its own node, so the first rebooted node to hear all the clocks made the time leap.
The new script, in which all clocks jump two hours in an outage, gives this:

| machines that reboot, of nine | before F4s | with F4s | now |
| --- | --- | --- | --- |
| 1 | early | on time | on time |
| 5 or 8 | early | early | on time |

But the manual had the gap among its guarantees. It now says only what is owed, and the gaps stand under F4r.

**Cause.** A time by a monotonic clock had one vote, like a guess by a wall clock. So had the only disks that knew of an earlier step of the clocks, beside older ones.

**Fix** (version 4, `peers/outage.go`). An unsure node's frames carry two facts that rest on no present wall clock.

- The latest time that its uptime allows. Whoever decides goes no further than the least of those.
- What most wall clocks had gained, and when it last saw them. A node whose own figure is older and smaller stays unsure, until the other has decided.

Both come in the frame that brings their sender's wall clock, and only lower bounds.

| option | verdict |
| --- | --- |
| A node that has not rebooted is sure at once | Not built. After 400 s its bounds are too wide, and every lone restart would stop asking its peers |
| Take the earliest time that anyone recalls | Not built. One slow wall clock would make every key late by the outage |
| Use the other's figure in place of one's own | Not built. It may be for other electors. A node would then be sure of too early a time, and lifetimes that it began would be short |
| Take the greatest figure, however old | Not built. A machine that was off while the clocks were set right would make every key late |

F4s rejected one machine's uptime, for fear of a virtual machine whose clocks have missed a suspension. But had its process been running, all would have taken its time anyway.

**Cost.** 24 bytes in each frame of a node that is unsure, and 8 in its row of the time. An uptime that has missed part of the outage makes every key late by that much.
If a third region has run on behind a cut, lifetimes that begin before the heal are then short by as much, which is part of W30.

**What stayed,** until [the nodes came to wait for every machine](../counting-an-outage.md). Most of a shard's nodes wait 2 s for the rest, and then decide without them. To wait for ever would stop all expiry whenever a region is away at a power cut.

**Tests.** `TestOneMachineThatHasNotRebootedKeepsTheTime`, the six old disks of `TestNodesThatMissedAStepOfTheClocksMakeNoLeapInTime`, and `TestAnUptimeThatMissedTheOutageEndsNoLifetimeEarly` for the cost.
The mutants are `time-one-uptime` and `time-last-lead`.
