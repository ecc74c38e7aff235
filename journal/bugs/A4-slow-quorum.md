# A4: a quorum that took over 2 s stopped other regions

**Found by** the review of 0b1e928.

**How it showed.** With one machine of `eu` dead and another 2.05 s behind, `us` never served again after a reboot, `eu` never finished a copy,
and with `ap` away every checkout ended `UNKNOWN`. An election in `eu` could also take four round trips and not two.

**Cause.** Fences, the pages of a copy, housekeeping and the barrier each gave up after exactly 2 s, and an attempt that has been given up counts for nothing when it commits.
In the election both survivors had their pre-votes granted, and split the vote.

**Fix.** Those deadlines add the log's `Slowness`, which now includes [its disks](A5-slow-commit.md) and is bounded by a round trip of 4 s, not 3. The barrier cannot see
the other logs' quorums, so it holds a command for 10 s. A member that defers to another drops the campaign that it has under way.

**Tests.** `TestARegionRecoversWhileAnothersQuorumIsSlow`, `TestARegionRecoversWhileAnothersDisksAreSlow`, `TestARegionWithASlowQuorumCanCopyATable`,
`TestTheBarrierWaitsForASlowQuorum`, `TestTwoSlowPreVotesDoNotSplitTheVote`. On real processes at a lag of 2.1 s, `us` served 5 s after its reboot (one run).

**Cost.** A strong write that ended `UNKNOWN` at the barrier can take effect up to 10 s later, not 2, and the leader [keeps it](A4f-barrier-filled-the-inbox.md) meanwhile.
