# P66: A removed user read values that were written after the reload

**Found by** an independent test on real processes.

**How it showed.** A user pipelined 200 reads of 1 MiB, was removed, and took ten replies a second. About 190 had values from after `reload`, the last from 20 s after.

**Cause.** A read whose reply finds no room is run again at its turn. Only held and blocked reads had their rights checked again.

**Fix.** Every read that has gone to the core is checked when it ends. A check only before the repeat would have left the reads that wait for a token, and the rounds of an `MGET`.

**Cost.** One comparison of pointers for each such read.

**Test.** `TestAReadThatEndsAfterItsUserWasRemovedTellsNothing`. `TestAHeldCommandIsAuthorizedAgainAtItsTurn` now demands a refusal of its running read too.
