# F2r: A key that was deleted and filled again refused writes with ids

**Found by** an independent check of recorded histories. The fix of F2 caused it.

**How it showed.** With no fault, a key with a deadline was deleted at one level and filled at the other. Every write with a new id at the
first level then got `UNKNOWN two regions lost their disks`.

**Cause.** The write that fills the key clears the deadline in the name of the `DEL`. The `DEL`'s own log had never made that, and so took
it for a write of its own which it had lost.

**Fix.** A cleared deadline is no news to a cell that has had that removal, or a later one (`cell.Unseen`, which every such check uses). It costs nothing.

**Tests.** `TestAKeyThatIsDeletedAndFilledAtAnotherLevelTakesWritesWithIDs`. `TestDeletionAndExpiryKeepTheirRulesInAnyOrderOfDelivery` now also
demands that no log finds a lost write of its own in another's copy, which would catch any other write in a borrowed name.
