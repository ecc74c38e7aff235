# V21: A connection's bare strong commands queued with no bound (the rate is open)

**Found by** an independent test of the clients.

**How it showed.** A Node.js process used one connection for a rate limiter and a lock. The limiter got 20 calls a second, a queue of 4 s formed, and the lock's renewal waited in it until the lock had a second holder.

**Cause.** A bare command starts when the one before it is answered, and its timeout started only then.

**Fix.** A bare strong command's time runs from its arrival, and it is refused if its turn does not come within a second. The commands that arrived with it cost it nothing, so a batch still runs to its end.

**What failed.** We found no affordable way for strong writes to different slots to share round trips and keep their order. Reads now do, and from version 6 so do writes to one slot. [The decision](../bare-strong-commands.md) has the argument.

**The fix split batches.** A test of the fix found it. A batch's 100 ms began at the connection's earlier read, even if that command had been answered, so half of 80 commands were refused.
They now begin again at any read that finds no bare command under way. A batch that comes while an earlier one is still running can still be split.

**Cost.** Callers who send more than a connection can run now get `OVERLOADED`, where they got slow answers. A renewal can be refused too, so such a lock still needs a connection of its own.

**Test.** `TestABareStrongCommandsTimeRunsFromItsArrival` and `TestAnAnsweredCommandDoesNotSplitTheNextBatch`. Series have `TestASeriesAnswersAsItsCommandsWouldOneAtATime`, `TestBareStrongWritesOfOneSlotShareARoundTrip` and `TestPipelinedScriptsOfOneSlotRunInOrder`. `TestOneConnectionRunsManyBareStrongCommandsASecond` shows what is open.
