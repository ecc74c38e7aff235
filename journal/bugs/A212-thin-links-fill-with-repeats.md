# A212: After a short cut, half-used links fill with repeats

**Open. Found by** an independent test of the system's limits, on real processes.

**How it shows.** The links between regions carried 50 Mbit/s, of which the load took 24. 80 s after a cut of 15 s had healed, they were still full, and the regions were 11 to 52 s behind.
Most strong requests failed, in three runs of four even in the regions that were never cut apart. The same load with no cut had no lag.

**Cause.** A stream's reports wait behind its batches, of which each shard may have 4 MiB on the way, whatever the link's rate. A gap of 600 ms between reports counts as a new leader.
So the sender rewinds and sends its window again, which makes the next gap. The receiver also asks the third region to relay the stream, which fills that link too.

**Why it is open.** A trial with a window of three chunks and 3 s more on both timers passed, and neither was enough alone. A fix should not rewind for silence while the term and the connection are the same,
and should size one window for the link by its measured rate.

**Test.** `TestRegionsCatchUpAfterAShortCutOverLinksThatAreHalfUsed`, which is expected to fail. Its links and its load are fifty times smaller.
