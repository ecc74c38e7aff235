# Collecting tombstones

**Problem.** A stream in flight, a merge on its way to the strong log, and the agreed state can each bring back a
value whose tombstone has gone. Counts add a fourth way: an origin that forgets its running total and starts again
from zero is cancelled by a reset that another region still holds.

**Options**, reasoned about.

1. Keep tombstones for a fixed time. Safety would depend on clocks and on the length of a cut.
2. Treat "absent, and older than what I have seen" as deleted. It needs such a context for strong writes too,
   which reach a region out of order.
3. Send every tombstone through the strong log. Simple, but nine replicas then look up each deletion three times.
4. Raise a *floor* in the strong log, below which merges are refused. After that a local look at the agreed state is
   conclusive, and only the tombstones that delete something there go through the log.

**Choice: 4** (`internal/core/replica/collect.go`). A running total is identified by its first increment, so one that
starts again is a new one. A missing key answers with the join of all dropped keys' vectors, so that its reader has
the deletion in its past.

**What went wrong.** A region whose collector trailed the others buried an *outdated* tombstone. That put an old running
total back in the agreed state, the next strong `INCR` extended it, and a later reset was subtracted from it: `SET 100`,
`INCR`, `GET` gave 99. A review found it (`TestAnOutdatedTombstoneLeavesACountAlone`). Only a tombstone that is still the
region's current cell is buried now.

`ONCE` ids expire by time that leaders measure on monotonic clocks and write in the log, so a wall clock that jumps an
hour ahead cannot expire them early.
