# T100: The simulated operators struck too much, and so hid needless waits

**Found by** an independent review of the tests that had changed since 18d0064d, and by the second reading in [T11](T11-changed-tests.md).

**How it showed.** It did not. A shard that waits for earlier disks with no good reason should leave a run stuck, but the operators of the simulator and of the standing check ended most such waits.

**Cause.** They counted lost disks by region and not by shard. One explained name made them strike all that `status` named, in any shard. The simulator's counted a struck machine as a lost disk,
and two scenarios of the standing check called a disk replaced that was not. Any token that showed a loss got the whole region struck, once one machine there had ever lost a disk.

**Fix.** Each judges every log's wait by that log's own machines, and strikes only the disks that were lost. [The simulator's page](../../internal/harness/sim/README.md#writes-that-are-destroyed) has the rules.
The waits that are known bugs are recognized from the state of the logs, and counted under their codes: [A82](A82-rejoining-a-lone-voter.md), [R2a](R2a-token-refused-after-a-strike.md),
and N25, which is [a snapshot beside a laggard](../lost-disks.md#what-no-rule-can-see). The standing check cannot see the logs, so its scripts say which machine a known bug may blame, and its table then says `known`.

**What it found.** No new bug, but more of the known ones than anyone had seen.

| runs | seeds with a strike | with A82 | with N25 |
| --- | ---: | ---: | ---: |
| 400 seeds with only crashes and faults that lose or strike disks | 177 | 2 | 9 |
| 60 seeds with moves | 24 | 1 | 4 |

`replaced-returns` meets A82 and `last-copy` meets N25. Both had passed with no mark. `restored-twice` and `wrong-disks` pass.
`snapshot` and `strike-running` recovered as they should, but each failed by one strong request that took over a second, on four cores that two clusters shared. They were not run again.

**What failed.**

- The first rule for N25 wanted just two names, as the old one did. Two seeds of 240 got stuck, since shards that expose each other's disks name all three at once.
- The first rule for tokens wanted most of a shard's disks lost, and three scripts failed. A lone voter's one disk is a quorum too.
- The first rule for A82 asked whether the machine had a vote. A vacant slot looks like one, so that wait was counted as N25.

**What it still cannot tell.** N25 is taken to be there if a snapshot and another named log both end before the third. The operator does not check that what they lack was committed.
Two scripts about maps that were given up still set `givesUpAnyDisk`. A third no longer does, and its wait is counted.

**The two seeds.** 62000001 had been stuck because a laggard's mark made a second shard wait, and 71000129 had passed only by a strike of a sound disk. Both pass, but the core has changed,
so neither plays its old run. The first scene is now in the table above. Nobody has traced the second.

**Cost.** None to users. **Tests:** `TestTheOperatorStrikesOnlyWhatTheFaultsExplain` and `TestTheOperatorCountsTheWaitsForMachinesThatWereLeftOut`.
