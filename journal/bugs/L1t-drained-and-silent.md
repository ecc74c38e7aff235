# L1t: One disk's map had drained a shard's machines, and the shard started again while they were silent

**Found by** a tester who attacked the first fix of [L1n](L1n-holders-removed.md). Its other two cases were found by reading.

**How it showed.** A shard was drained off its machines, and the whole cluster then went back to before that, and took a write. One disk returned with the later map, while those machines were down.
Once `dead_after` had passed, the shard started empty on the successors. One silent machine was enough too, if those that had shared its write had lost their disks.

**Cause.** A bootstrap that may lose entries passed over silent outsiders on the map's word alone: if it called them dead, or if they were too few to be a quorum.
But that is the very map which may be wrong. And a minority can have the last copy, when the rest of its quorum has been emptied.

**Fix.** The logs must bear the map out (`mayHaveVoted` in `recovery/leftovers.go`). A silent outsider is waited for as an absent member is, dead or not, if the best log gives it a vote,
or if the map has moved the shard and fewer than two members have a log that gives it none. One returning disk brings at most one.
The first form of this counted any two logs. A tester then lost the write on real processes, with a second log that still named the machine.
That tester also lost it by `tidemark remove` of the awaited machine, which ended the wait with no warning. That is now refused until the machine has been struck (`TestAMachineThatALogWaitsForIsNotRemoved`, with the mutant `removal-strikes`).
A second tester removed it while the log was still waiting for a member, and so had not named it. So no silent machine is removed while a log that could have been on it is blocked.

| option | verdict |
| --- | --- |
| Take no map that has moved a shard from one disk | It is simpler. But each such return would need an operator, who would be told to empty a disk that may have the latest writes. Today it mends itself |
| Always wait for every silent outsider | One dead machine would stop every recovery from a power cut, which is [A10](A10-silent-outsider.md) again |

**Tests.** `TestAMapThatWasGivenUpAndHasOnlyDrainedTheHoldersLosesNothing`, which used to be expected to fail, `TestAMapThatWasGivenUpAndHasDrainedOneHolderLosesNothing` and `TestASilentOutsiderIsPassedOverOnlyIfTheLogsBearTheMapOut`.
The mutants are `outsider-named`, `outsider-contradicted` and `outsider-unvouched`.

**Cost.** In a region of more than three machines, a shard that has ever moved, and that loses two or three of its disks, now waits while any other machine of that region is down, until that is struck.
So does one that goes back to snapshots from before its move off a machine that is down. `status` names the machine (`TestAShardThatHasMovedAndLostItsLogsWaitsForADeadMachineUntilThatIsStruck`). No format changed.
