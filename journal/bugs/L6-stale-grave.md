# L6: A stale grave dropped a live value

**Found by** the review of 0b1e928.

**How it showed.** Half a minute after a recovery, one region gave nil for a key that the others had, and went on doing so.

**Cause.** The queue of graves outlived the table that they were dug for: one that a copy replaced, or the second table of a copy that was given up. The deletion was lost
with that table, but collecting its grave dropped whatever the tombstone included.

**Fix.** A grave names its table, and is empty for any other. Sparing only live cells was tried first. By reasoning that is not enough: the same deletion, made
again later, would lose its tombstone before every region had seen it.

**Tests.** `TestTheGravesOfAnAbandonedCopyDropNoLiveValue` and `TestTheGraveOfALostDeletionDropsNoLiveValue`.

**Cost.** A byte for each grave.
