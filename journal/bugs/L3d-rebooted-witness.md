# L3d: Two old machines outvoted the rebooted one that had seen one of them replaced

**Found by** the independent tester who ran the standing check.

**How it showed.** The standing check's `replaced-returns` lost 21 of 24 writes. One machine was long away, and a second was replaced. The successor and the third acknowledged writes in a cut,
and lost power. The first two returned with their mementos, and when the third joined them, their old log won.

**Cause.** Only a proven or trusted disk could refute a proof, and the strong log, which also knew, was out of reach.

**Fix.** Any disk of a related history can. Going back makes a disk forget, and cannot make it invent a successor. It costs nothing.

**Test.** `TestARebootedMachineStillShowsThatAnotherWasReplaced`.
