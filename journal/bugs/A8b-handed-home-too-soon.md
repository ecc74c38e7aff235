# A8b, again: the strong logs were handed to a region that was catching up

**Found by** the independent tester who ran the standing check at 9f48fb4, after [the first fix](A8b-a-page-in-one-turn.md).

**How it showed.** In `backlog` (seed 78711) on a saturated machine, 5 of 94 strong probes in `ap` ended `UNKNOWN` in the three seconds after `eu` returned from a cut.

**Cause.** Strong logs are led from the home region by preference, and a leader hands over to a member that calls itself well and has the log. A region that is cut off is idle, and so is well.
All six strong logs were handed to `eu-3` within about half a second of the heal, four of them before it had begun to copy tables. It then stood still for half a second, its log's disk turned slow,
and the lead moved about within `eu` for ten seconds. So the work of the region that had been away held up the two that had not.

**Fix.** Each frame says whether its sender is *catching up* (`node/lag.go`): it hears no other region, has a table to copy, is more than a second behind a region that it hears, is replaying a strong log,
or was any of these in the last two seconds. A strong log is not handed to such a node for preference. A leader that is unwell or leaving hands it to one only if no other will do.
To ask only whether the node is copying would have been too late, since the handover came first.

A node stops saying so five minutes after the work began or it came back, so a repair that cannot end does not keep the lead from home for good.
The flag chooses only among handovers that Raft allows, so it has no bearing on safety. Regional logs ignore it.

**Tests.** In `TestAReturningHomeRegionHoldsUpNoStrongWriteElsewhere`, `eu`'s machines stand still for 0.6 s at a time while it copies or drains. The slowest strong write elsewhere took 670 to 820 ms without the fix, and 120 ms with it.
`TestAnUnwellStrongLeaderPassesOverARegionThatIsCatchingUp` also fails without it. `TestTheStrongLeadGoesHomeWhileAThirdRegionIsAway` and `TestANodeDoesNotCountAsCatchingUpForGood` guard against staying away.

`backlog` then ran once with each seed that had shown A8b (78711, 116968 and 169220), and passed. In the two runs whose logs were read, the first shard's lead was handed home five seconds or more after each heal.
The machine was less busy than in the failure, and most runs passed before the fix too, so the scripts are the better evidence.

**Cost.** A byte in each frame's header, which changes that format. After a cut, strong requests go by a leader away from home for two seconds more, or as long as the catching up lasts.
If a stopped shard keeps the home region behind another, a handover for preference can wait the whole five minutes.
A leader that restarts then may even hand over to the region with the stopped shard, which is behind nobody. A tester saw strong writes take 87 ms in place of 45 by that, and none fail.

**Left as it was.** Elections go by the roster. If a strong leader dies just while the home region catches up, a node there may win, and leads until it turns unwell.
A node that already leads does not step down because it begins to catch up.
