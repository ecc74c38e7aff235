# T9: a script could ask only absent machines to change the map

**Found by** a developer, in a run of the simulator's scripts.

**How it showed.** `TestAVoucherThatIsPoweredOffMayHaveMovedItsGroup` once failed with "cannot be drained". The start of that script, run with more seeds, failed again after asking us-2, us-3, us-3 and us-2.

**Cause.** It was in the test. The simulator asked four holders of the first shard, each picked at random, and the script had killed one of the nine and cut off another. So one seed in about 400 asked nobody else,
and any change to the core draws the seeds anew. Every machine that was in reach made the change when asked. An operator does not meet this: `tidemark drain` asks each holder in turn, for 30 s.

**Fix.** A script that needs the change goes on to ask each holder once. Runs in which one of the four picks answered are as they were, and so are the random runs.

**Test.** `TestAScriptChangesTheMapWhicheverHoldersAreAway`. It costs nothing.
