# F0: A span repeated a write whose tombstone had been collected

**Found by** an independent test of heals, first in seed 5310292 with `--spans`, and then on nine processes.

**How it showed.** After a cut with over 30,000 writes to a shard, 2 to 7 of about 480 hashes that `PERSIST` had saved were
missing, and strongly deleted keys of every type were back in one or two regions. The copies differed for good.

**Cause.** A fold left out collected writes only if the span began before the horizon. That supposes that a record's cells
are as new as its place in the stream. Those of a publication and of a mark are not: a region that has yet to hear of a
`DEL` or `PERSIST` streams the old cell after it.

    deletion <= horizon <= start of the span < late record <= what the receiver had revealed

The receiver had revealed the late record by batch, and rightly collected the tombstone. The span then brought it again.

A continued table copy made the same mistake. It accepted a later checkpoint that had collected deletions which the first had
revealed, and then replayed the streams from the first over rows with no tombstone. That was shown only in a unit test.

**Fix.** From version 4 a fold leaves out collected writes whenever the span overlaps what was revealed. A copy continues only
from a checkpoint that has collected no further than its first. Otherwise it begins again.

Entries of version 3 must do what they did. So until version 4 is active a leader asks for no span, takes none, leaps by none
and sends none, also to a leader of the earlier release. It still ends a fold that has begun. It checks a copy's next checkpoint
itself before it proposes to continue. Only two leaders of the earlier release can still meet the bug.

**Considered.**

- At version 3, to say that a span begins at zero, which turns the old filter on. A span is relayed as it is, so the third
  region would take it for writes that it does not have.
- To filter a copy's replay as a fold is filtered. The replay runs ahead of the rows, so the late record may be in the second table
  before the checkpoint that lacks its tombstone is known.

**The other ways in which a write can come twice,** by reading. The horizon is a time such that every region shows all writes up to it,
*and this one has revealed all that they wrote before they did*. So a table is safe from whatever lies beyond its own revealed
positions, and from nothing before them.

| way | why it is safe |
| --- | --- |
| batches that repeat, overlap or are relayed; a region's own stream that comes back | records up to the closed time are passed over |
| the next link of a chain of spans | it is filtered if it overlaps, and is otherwise all new |
| a key that is folded twice | nothing is collected during a fold |
| a copy afresh, also with a rewind or a purge | the replay starts at the positions of the very checkpoint that gave the rows |
| a merge | the replay starts at the table's own positions. A source's rows are a state, not a record: it has the deletion, or else is outdated and filtered |
| a backup's tap | only writes beyond the image's positions are merged |
| a publication | it is refused if it was made before the horizon, or before the strong log's drop |
| a region on old disks | it does not resume until it has revealed the others' horizons |

**Cost.** A cluster of this release at version 3 heals a long cut by batches, as version 2 does, which takes longer.
The filter now runs in most heals; that was not measured. An interrupted copy begins again if its source has collected meanwhile.

**Tests.** `TestASpanFromAfterTheHorizonBringsBackNoStrongWrite`, `TestASpanFromAfterTheHorizonBringsBackNoDeadline`,
`TestAContinuedCopyReplaysNoDeletedStrongWrite` and `TestACutHealsWithoutSpansAtVersionThree`. The comparison with a replay made
no publication and no mark. `TestSpansThatRepeatPublicationsAndMarksLeaveTheRowsThatAReplayDoes` does, and without the fix 117 of its 200 seeds fail.

`TestACopyContinuesOnlyFromACheckpointWithEveryTombstoneThatItNeeds` demanded two of the unsafe continuations. It still demands all
that it did of a log at version 3, and demands their refusal from version 4.
