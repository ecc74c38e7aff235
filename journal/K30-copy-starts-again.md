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
| Continue if the source itself has not recovered | Sound, by reading, but a new rule in the log that does not help here. Not built |

`status` now says that a recovery starts the copy again.

**Test.** `TestACopyEndsThoughItsSourceKeepsRecovering` is expected to fail.
