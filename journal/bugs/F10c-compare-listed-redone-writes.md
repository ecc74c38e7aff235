# F10c: `compare` was certain that the cluster lacked writes which it had redone

**Found by** an independent test of the operator's tools, on real processes, before any release had it.

**How it showed.** A [redo](F10-surviving-copy-deleted.md) brought back `INCRBY credit 100`, and a client spent 70. `compare` listed the 100 as `certain`, so an operator would have added it again.

**Cause.** A redo gives its cells new stamps, and `compare` went by the old ones.

**Fix.** A stream's history shows the first epoch in which a given-up write could have been redone. If the cluster's cell has been written since then, or may have been deleted and collected,
the line is not `certain`, and its note says why. It is not left out: a cell does not say from which disks it was redone, and others may have had fewer writes.

**Cost.** A write that stayed aside loses its certainty in the same cases.

**Test.** `TestAWriteThatMayHaveBeenRedoneIsNotCertainlyLacking`.
