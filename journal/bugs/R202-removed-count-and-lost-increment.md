# R202: A redo is wrong about a count that was removed

**Open. Found by** an independent test of the [traces](../traces.md), on real processes. The second form was found by reading the code, and shown in the simulator.

**How it shows.** A region has added 1 to a count. It adds 10, and goes on from snapshots that lack that. Another region deletes the count. When the first region's own disks return, the count should be 10, and is missing.
A member that the region had added twice stays out too. If the count had been reset before, the opposite happens: the deleted increments return with the lost one.

**Cause.** A region's increments to a cell are one running total, and a removal records the total that it saw. Once that tombstone is collected, nothing says how much of the lost total was removed.
`Cell.WithLost` then drops the whole total if it was never reset, and otherwise keeps all of it since the last reset that the lost disks know.

**Why it is open.** No fix was built. These were weighed.

| option | verdict |
| --- | --- |
| Trace the total that the removal saw | It is exact, and is the next thing to try. But a total is a user's data, and an erasure does not look in the traces. |
| Work that total out from the first lost write | The write has only the new total, and the stream before it may have been trimmed. |
| Always keep the lost total | Increments that were drained would count twice. |

**Tests.** `TestAnIncrementComesBackThoughItsCountWasDeletedSince`, `TestAMemberThatWasAddedAgainComesBackThoughItWasRemovedSince` and `TestAnIncrementThatComesBackBringsNoDeletedOneWithIt` are expected to fail.
