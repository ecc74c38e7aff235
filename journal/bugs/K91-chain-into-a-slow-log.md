# K91: A chain of spans went at the pace of the slowest region

**Found by** the simulator: seed 1 with lasting faults, at 2f40ae29.

**How it showed.** `us` had one machine dead and one 1.1 s behind. `ap` returned from a cut, and 21 s later neither other region showed its writes.
It also copied a shard, which was first blamed. That copy took under a second, and had no part in it.

**Cause.** `ap`'s backlog took a chain of about twenty [spans](../spans.md). A leader has one link in memory, and merges the next only once both regions have committed that.
So each link took a slow commit, in the healthy `eu` too, and the batches rested throughout. The seed's links had 700 bytes. With real ones, of 128 MiB, `eu` would have waited
for as long as `us` took to commit each, at a chunk for each commit.

**Fix.** Two more reasons to give spans up, and send batches. Only what a leader chooses to send has changed.

- A region whose next span cannot be merged, because the memory is kept for a third that lags, now runs out of patience as if it took nothing: after 7 s (`heldUpByThird`).
- A region that lags is sent no chain whose links are smaller than a window of batches (`chainCrawls`). That is what [K42](K42-slow-log-taken-for-a-backlog.md) had left. Real links are never so small.

| other option | verdict |
| --- | --- |
| No chain at all for a region that lags | One slow machine of three counts as a lag, and so may a disk that the heal itself swamps. That would cost the longest cuts their spans |
| Run the chain for the quick region first, and then again | Quicker for it than batches. But it merges everything twice, and does not help a shard that waits for another's memory |

**Cost.** Beside a region that lags, a backlog of several spans reaches the healthy one by batches.

**Test.** `TestAChainOfSpansIntoASlowLogHoldsUpNoToken`. The mutants are `chain-crawls` and `chain-held-up`.
