# K110: A stale node gave a follower a removed entry, after its effects

**Found by** the simulator, at seed 3 of `TestSeedsWithLastingFaults`, once other fixes had changed its schedule.

**How it showed.** A strong entry was deleted while one node's disk hung. A writer that read it there added another, which a follower was given elsewhere.
The follower then asked the stale node, and got the first entry after the second.

**Cause.** A region's position moves on by the key's vector. The strong log's has only the entries to go by, and their tombstones had been collected.

| option | verdict |
| --- | --- |
| Move that position by a time too | A strong entry can be published at any later time, and would be skipped |
| Have the stale node give nothing | A causal token may name the entry |
| Refuse, in just this case | Built |

**Fix.** A node that does not keep up, and lacks writes on which the cursor rests, answers `BEHIND` if it would give a strong entry from before the cursor's furthest position.
No other can still have an entry whose tombstone has been collected.

**What failed.** An independent test of the fix got the entry from 4 followers of 4, in the first 3 ms after a pause of 22 s. Their health had yet to be judged.
To go by the leader's silence left 2, since frames that had waited hid it. A node now counts as stale from such a pause until its next tick.

**What stays.** The same test got it for up to 0.2 s after a lag of 20 s had ended, when the node is well again and its log is forgiven a backlog.
Not yet tried: to refuse whenever the cursor is seconds ahead, which would also refuse a follower who has moved into a cut.
`TestANodeWhoseLagHasJustEndedGivesNoRemovedEntryAfterALaterOne` is expected to fail.

**Cost.** Such a follower must ask another node, even if the entry was only late.

**Tests.** `TestAStaleNodeGivesNoRemovedEntryAfterALaterOne`, `TestANodeKnowsOfALongPauseBeforeItsNextTick`. The simulator ticks a node first as it wakes, so only real processes show the pause's case.

## How it ended

A copy that is behind the cursor now refuses a late strong entry whether or not it takes itself for stale. To ask that the cursor be seconds ahead would be
unsound: a cursor reaches only to its key's last write, which may be a millisecond beyond a copy that then stood still.
The cost is a `BEHIND` for a follower that has crossed a cut, if a strong entry is late there.
