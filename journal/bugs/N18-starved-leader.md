# N18: A leader that was short of processor time passed for healthy

**Found** on [a fleet](../where-the-time-goes.md), and shown on nine processes by an independent test of the system's limits.

**How it showed.** The leader of all six shards was stopped for a growing share of every 50 ms. In two runs of four, its neighbours' clients got `OVERLOADED` for a third of their requests, while `status` said `Healthy`.
It shows every time if the period is 20 ms, since no ping is then late.

**Cause.** A node was well if one round trip in 400 ms took under 60 ms. Nor did anything take a slow node out of the routes for clients.

**Fix.** Each frame says how much processor time its sender gets for its lanes' work. A node that is busy, and gets under half of what most neighbours get, is slow.
It hands over, `status` names it, and routes leave it out. That needs version 6. [The design](../slow-machines.md) has the options, and the cost.

**Tests.** `TestAStarvedLeaderHurtsNobodyElse`. `TestACrowdedHostDoesNotPassTheLeadsRound`, `TestAnOverloadedRegionDoesNotPassTheLeadsRound` and `TestAPauseOfASecondSendsNoClientElsewhere` guard against the opposite faults.
The simulator has no processors, so those scripts stop the machines and tell them what their hosts would measure.
