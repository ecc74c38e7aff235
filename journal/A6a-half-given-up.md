# A6a: Disks that are partly given up wait for an operator (open)

**How it shows.** In 2 storms of 60 with `old,two,repeats`, a region named a rival and waited, although another region served the shard. A third that was recovering waited with it.

**Cause.** The disks hold one origin's writes that a recovery gave up, so they must be [replaced by a copy](L1a-streams-given-up.md). They also hold another origin's that the source lacks.
No recovery has given those up, since their origin has not resumed in the present history, and their stream has been trimmed. A copy afresh would drop them, and a merge would keep the first kind.

**Why it is not mended.** Rewinding every stream would end the wait, but would destroy the only copy of acknowledged writes with nobody asked. The two kinds cannot be parted in a table,
since a cell keeps only its latest value. So the choice is left to the operator.

**Test.** `TestDisksWithWritesThatWereGivenUpAndOthersThatWereNotCanBeRepaired`, which is expected to fail. It shows the refusal on the state machine alone.
