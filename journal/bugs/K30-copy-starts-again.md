# K30: A copy starts again whenever another region recovers (open)

**Found by** the developer who mended [A56](A56-ids-copied-from-the-first.md), by reading. A script now shows it.

**How it shows.** `ap` copies a table, which takes 20 s or more, while all of `us` reboots every 8 s. The copy has not ended after twelve reboots. It ends once they stop, so the wait does not outlast its faults.

**Cause.** A copy does not continue into a new epoch of any stream.

**Why.** Its rows are in no answer that `ap` gives to a region that recovers. In one history `us` reboots and loses nothing. In another it returns on disks without a write that is in the rows, and closes time over it.
To continue would then keep, in `ap` alone, a write that was given up (`TestACopyDoesNotContinueIntoANewEpoch`).

| option | verdict |
| --- | --- |
| Continue if the old epoch ended after the last write in the rows | A deposed leader's log can close the same times with other writes. Only a comparison of streams finds that, and rows have no stream |
| Have `ap` claim the rows as strays | The others would wait for the copy, which waits for them |
| Continue if the source itself has not recovered | Built, and left out |

**The attempt.** A staged copy kept in its header the regions whose rows it had taken. It continued into a new epoch of any other region's stream, since the source's own answer to that region covers its rows.
Between equal sources it took the one that had recovered less recently. The test below then passed, as did the nearby tests of copies and storms 1 to 24 with `old,two,repeats`.

But with `us` and `eu` rebooting in turn the copy still did not end, so the bug would have stayed. And the copy then finishes with its first checkpoint's positions, from an epoch that its own region has since fenced.
We did not show that gaps, strays and purges allow for that, and no script attacked it. A mistake there keeps a write in one region alone, while this wait takes whole regions that lose power more often than a copy lasts.

`status` now says that a recovery starts the copy again.

**Test.** `TestACopyEndsThoughItsSourceKeepsRecovering` is expected to fail.
