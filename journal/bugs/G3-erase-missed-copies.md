# G3: `erase` missed a reply that a strong request had copied, and the draft of a `struck-N` folder

**Found by** reading. An independent test of the storage engine named the draft, and the simulator then showed the reply.

**Cause.** A strong request copies its key's `ONCE` replies from the region's ledger to the agreed one, where they are kept for up to two more windows. The eraser had looked at that ledger
only before. And a crash while a node set its stores aside left `struck-N.new`, which nothing removed or named.

**Fix.** Once the region's ledger has forgotten, the eraser also waits for the replies that have been copied. A node removes such drafts as it starts.

**A reply that came late.** A region that got a reply over 20 minutes after another, as in a long cut, could copy it after the other's nodes had finished. The simulator showed that.
From version 6 an eraser also asks a leader in each other region how far its ledger must age, and waits for that before it looks for copies (`replica/erase_abroad.go`). It keeps the
answers with its own marks, so a restart or a new leader does not begin the wait again. To copy no reply that is older than the window would have needed no message, but would have let a wrong clock drop an id.

**Left.** A strong request that read the reply just before its region forgot it could enter the log just after the eraser has looked. That is a window of one round trip, and was reasoned, not seen.

**Tests.** `TestAnErasureWaitsForAReplyThatAStrongRequestCopies` and `TestAnErasureWaitsForAReplyThatReachedAnotherRegionLate`. `TestEraseLeavesNoValueThatARandomLoadHasRemoved` writes marked values with commands of every type, at every level, and searches the files.

**Cost.** Where strong requests keep copying such replies, a round may wait for up to 80 minutes, and not 40. Only the wait for other regions needs version 6. It adds eight small messages a second for each replica at most, while it lasts.
