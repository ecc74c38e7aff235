# F8r: A power cut that lost nothing made followers start again (open in rare cases)

**Found by** an independent test of the fix of [F8](F8-follower-skipped-entries.md), on real processes.

**How it showed.** Followers were paging 30 s behind when the writers' region lost power. Between 5 and 25 of 30 then got their streams again from the start.

**Cause.** A cursor's reach was rounded up to fit its text, and so could pass the end of its epoch, as a lost write does.
Reading found a second cause. A cursor named the first epoch that covered it, and a stream remembers only 32. After that many recoveries, each further one restarted the followers of every quiet stream.

**Fix** (version 4). A cursor whose reach would be rounded takes another form of the same length, which has its seven times as sorted gaps, exactly (`command/follow_times.go`).
Each call moves its tags on to the latest 16 epochs. The rule for starting again has not changed, and no reach is lower than the key's vector, so neither can cause a gap.

| option | verdict |
| --- | --- |
| End an epoch on a coarse boundary if nothing was lost | A recovery cannot know that. Writes that only the lost disks had may lie just past the end |
| Round down, or allow for the rounding | It would miss a removal that was lost within that step, and skip its entry |
| A longer cursor | Users were promised at most 64 characters |

**What is open.** A recovery with no loss can still repeat entries in three cases.

- The gaps do not fit, so the reach is rounded as before. They fit if the times span a month, or four hours once a region's entries have arrived behind the cursor, or five minutes after two such arrivals. Fewer writing regions leave more room.
- The cursor was not used during 17 recoveries of one region.
- By reading: the recovery met a copy of a table that was ahead of its stream, and so claimed strays.

**Tests.** `TestAPagingFollowerRepeatsNothingAfterARecoveryThatLosesNothing` and `TestACursorOfAQuietStreamOutlastsAnyNumberOfRecoveries` failed before. `TestACursorsTextHoldsAnyUsualReachExactly` has those spans.
`TestAFollowerWhoseTimesAreYearsApartRepeatsNothingAfterARecovery` shows the first open case.
The first case passed in two runs of four power cuts. So did 300 fresh seeds, with an oracle that allowed repeats only after a loss. The standing oracle still allows them once an epoch has ended, for the third case.

**Cost.** A paging follower's call does some arithmetic on large numbers. One at a stream's end does none.
