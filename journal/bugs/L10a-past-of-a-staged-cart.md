# L10a: A staged merge could drop a cart's past

**Found by** a developer who was making or attacking a related fix.

**How it showed.** Found by reading the fix of [A8a](A8a-replay-merge-and-leap.md), and shown on the state machine alone. A member that restarted during a staged merge ended with a cart whose vector lacked its own writes.
A read of that cart gave a token that did not name them, so a later read could miss them. The members also differed, in that vector and in the one that missing keys get.

**Cause.** A cart's first row has its vector and no cell, so until the next row the vector is only in the table's `Collected`. A staged table's was not saved, but set to the source's past
at a restart, a snapshot or a new transfer. That covers the source's rows, and not the region's own, which such a merge now takes too.

**Fix.** A checkpoint saves the staged table's `Collected`, and a new transfer only adds to it.

**Test.** `TestAStagedMergeKeepsThePastOfAHashBetweenTwoOfItsRows`.

**Cost.** A vector more in the header while a copy is staged.
