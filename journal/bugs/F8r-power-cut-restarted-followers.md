# F8r: A power cut that lost nothing made followers start again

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

**A second fix.** If the gaps do not fit, the cursor's times are first gathered (`History.gather`). Each region's reach goes up to the latest of the three, and its position to where the page ended,
but neither beyond what the copy shows of that stream. With the regions in touch, seven times thus become three and two small gaps, however old the stream is.
A higher reach can only start a cursor again, and a position passes only times at which the copy has nothing to give. Unlike a rounded reach, a gathered one is in a log, so a recovery that loses nothing keeps it.

**What is open.** A recovery with no loss can still repeat entries in three cases.

- The gaps do not fit even when gathered, so the reach is rounded as before. That takes regions that are long out of touch, or late entries. They fit if the times span a month, or four hours once a region's entries have arrived behind the cursor, or five minutes after two such arrivals. Fewer writing regions leave more room.
- The cursor was not used during 17 recoveries of one region.
- By reading: the recovery met a copy of a table that was ahead of its stream, and so claimed strays.

While a cursor has 64 characters and no node keeps anything for it, the first two can be ended only by risking a gap.

- Late entries make all four positions independent, and absent regions all three reaches. Seven times within ten years take 338 of the 384 bits, and the three epochs' tags have 72.
  So two reaches must share a text. Let an epoch end between them: the higher must start again, or it may skip an entry whose removal was lost, and the lower cannot be told from it.
- A stream remembers 32 endings, which go with its batches and reports. Any such bound forgets how much of an old epoch was kept, and the histories with and without a loss there then look alike.

In the third, a claim of strays means that the table may have writes which no stream has. A cursor has only their count, and they may lie anywhere behind it.

A fourth, after `trust-disks` in a cut, is [mended](K100-true-word-restarted-followers.md).

**Tests.** `TestAFollowerThatPagesYearsBehindRepeatsNothingAfterARecovery` shows the second fix, and `TestAFollowerThatPagesYearsBehindGetsLateEntries` guards its other side.
`TestAPagingFollowerRepeatsNothingAfterARecoveryThatLosesNothing` and `TestACursorOfAQuietStreamOutlastsAnyNumberOfRecoveries` failed before. `TestACursorsTextHoldsAnyUsualReachExactly` has those spans.
`TestAFollowerWhoseTimesAreYearsApartRepeatsNothingAfterARecovery` shows the first open case.
The first case passed in two runs of four power cuts. So did 300 fresh seeds, with an oracle that allowed repeats only after a loss. The standing oracle also allows them once strays have been claimed, for the third case.

**Cost.** A paging follower's call does some arithmetic on large numbers. One at a stream's end does none. A gathered cursor also starts again if a region loses recent writes to other keys.

**A lead, traced.** At 6da8b849, seed 9300107 with `--lasting` gave an entry twice. It is the fourth case: `ap` was trusted while `eu` was cut off. With only the fix of that case added, the seed passes.

## How it ended

The three cases that were open now get [`LOSTPLACE`](P110-entries-given-again.md#how-it-ended). That refusal is needless, but it is no wrong answer.
