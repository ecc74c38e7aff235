# K90: A move that began late stalled its log beside a lesser laggard

**Found by** the simulator: seed 8330241 of 189b9ccb, with `--lasting`.

**How it showed.** One of a shard's machines was isolated, one lagged by 958 ms, and the third was drained. A strong write that was begun nearly 16 s later ended `UNKNOWN` after 6 s.

**Causes.**

- [A4g](A4g-slow-move.md) had such a move wait only beside a lag of over a second, since below that its steps fit into 15 s. But they need not begin with the fault. This move waited 5.5 s for two others,
  and then stopped the log three times: to hand over to the laggard, to let the newcomer in, and to hand over to that.
- The laggard began the last handover in the very heartbeat in which it proposed to vacate the isolated machine's slot. That handover came to nothing, and the next began 6 s later.

**Fix.** A move that cannot end waits beside any member that answers later than an election waits (`answersLate`): 160 ms in a regional log, and 400 in a strong one.
And a leader begins no handover until it has applied the change of voters that it has proposed.

In a script, the drain began 1, 5, 7, 9, 12 or 20 s after the death, and the newcomer got a strong write every half second. The slowest of those took, in simulated seconds:

| lag | before | no handover amid a change | and the move waits |
| --- | --- | --- | --- |
| 100 ms | 0.7 | 0.7 | 0.7 |
| 300 ms | 2.0 | 2.0 | 0.4 |
| 600 ms | 3.6 | 3.0 | 0.7 |
| 950 ms | two timed out at 5.8 | one timed out | 1.1 |

**Tests.** `TestAMoveThatBeginsLateBesideADeadMachineAndALesserLaggardStallsNoWrite`.
`TestASlowLeaderOutlastsTheSwapThatItMade` and `TestTwoSlowCandidatesDoNotDeferToEachOther` reached their swaps by way of the first cause. Their third machine now dies just before the swap,
and each still fails without the fix that it guards. The former also demands that the leader hands over only once.
`TestANodeWithNoReplicaTriesAnUnwellLeaderWhenOthersDecline` needs a laggard that leads, so its lag is now 120 ms, where it was 300. It too fails without its own fix.
The seed passes, with the same faults.

**Cost.** As in A4g, for lesser lags: beside an absent machine, a drained one keeps its votes until that returns or is replaced. The drain did not end there before either.
