# G3: `erase` missed a reply that a strong request had copied, and the draft of a `struck-N` folder

**Found by** reading. An independent test of the storage engine named the draft, and the simulator then showed the reply.

**Cause.** A strong request copies its key's `ONCE` replies from the region's ledger to the agreed one, where they are kept for up to two more windows. The eraser had looked at that ledger
only before. And a crash while a node set its stores aside left `struck-N.new`, which nothing removed or named.

**Fix.** Once the region's ledger has forgotten, the eraser also waits for the replies that have been copied. A node removes such drafts as it starts.

**Left.** A region that got a reply over 20 minutes after another, as in a long cut, can copy it after the other's nodes have finished. Those then have it until their next round. This was reasoned, and not seen.

**Tests.** `TestAnErasureWaitsForAReplyThatAStrongRequestCopies`. `TestEraseLeavesNoValueThatARandomLoadHasRemoved` writes marked values with commands of every type, at every level, and searches the files.

**Cost.** Where strong requests keep copying such replies, a round may wait for up to 80 minutes, and not 40. It needs no version.
