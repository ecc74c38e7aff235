# L35: A copy from an outdated region brings back a spent tally

**Found by** a review of [spans](../spans.md), which had taken their filter from copies. Commit 8e9f96d has the bug.

A table that merges a copy from a region which has gone back leaves out the old writes, but took every deletion, since those seemed harmless.
A tally that is wholly reset is not: the next increment goes on from its total. If the count had since been raised and deleted again,
a region that still had the later tombstone read -4 where the writer read 1.

| option | result |
| --- | --- |
| Keep only the lapse of a deadline that the receiving table holds (6c0e270) | It mended the like flaw in expiry, but asked the staged table, which may not yet have the region's own rows |
| Take an old tally or deadline only if the serving table still has it (built) | One rule for spans and copies. It costs a second lookup for each row, only when the source is outdated |

A log of version 2 keeps the old rule, so that it replays to the same rows.

**Wrong guess.** The first test passed without the fix. Its stream was not trimmed, so the copy started afresh and replayed the later deletion.

**Test.** `TestACopyBringsBackNoTallyThatWasCollected`, with the mutant `copy-spent-tally`.
