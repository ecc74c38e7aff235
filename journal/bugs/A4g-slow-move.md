# A4g: a move beside a dead machine and a laggard stalled its log

**How it showed.** Seed 100010440 of f384c64 and seed 100019055 of f36b9a3, with `--lasting`. One machine was isolated, one lagged by over 2 s, and the third was drained. Writes begun 20 s later ended `UNKNOWN` after 11 s.

**Found by** the simulator's seeds.

**Cause.** The leaver was elected, and [handed over to the laggard](A4a-leaver-leads-on.md), which let the newcomer in. With the third voter away, nothing could commit until the newcomer had heard of the swap, fetched the log
and been probed: four round trips. The laggard then handed over to it, for three more. That began just as service was owed again. A newcomer that lagged stopped two sound machines in the same way.

To put the swap off was not enough. With only that change, 30 of 200 seeds failed that all had these three faults. A strong request at a laggard that leads takes up to five lags,
and a newcomer with no vote knew no leader, so that it refused requests as for a stopped shard, [as a leaver once did](A4e-leaver-knew-no-leader.md).

**Fix.** A move cannot end without the absent machine, so beside one that lags by over a second it now waits, and leaves the group as it was.

- A leader moves no vote if those who stay are no majority without the newcomer, and the way to that is slow (`wouldStall`).
- The leaver leads in the laggard's place, and takes strong requests (`leadsInPlaceOf`).
- For that it needs its vote in the strong log. Beside a member that is absent or unwell, a newcomer takes that from a sound leaver only once it has the regional one (`sparesLeaver`).
- A newcomer with no vote finds the leader as a node with no replica does.

None of those 200 seeds then failed. `status` now says which shards' moves wait, and for whom.

**Tests.** `TestAMoveBesideADeadMachineAndALaggardStallsNoWrite`, `TestALaggardTakesNoVoteBesideADeadMachine`, `TestALeaverLeadsInPlaceOfALaggardWhileItsMoveWaits`, `TestANewcomerThatHasNoVoteYetFindsTheLeader`,
`TestStatusSaysWhatAMoveWaitsFor` and `TestAMoveThatWaitsIsExplained`. The first also showed [A9a](A9a-bootstrap-for-a-newcomer.md).

**Cost.** Beside an absent machine, a drained one keeps its votes for longer, and so is needed for longer. The drain did not end there before either.
