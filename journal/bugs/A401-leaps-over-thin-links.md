# A401: A heal by leaps over thin links did not end

**Found by** the simulator's grid of thin links, while [A212](A212-thin-links-fill-with-repeats.md) was mended.

**How it showed.** The load takes half of each link, few keys are written twice, and the backlog is long enough for spans. The spare rate needs 19 s. The regions were still behind after 97 s, and after 52 merges in one region.

**Cause.** Batches rest while a span is merged, and for a while after it has arrived. The link is idle then, and what is written meanwhile is enough for another leap.
A rule against leaps that gain little held only for cold keys, and only during a fold.

**Fix.** That rule now holds for every leap. If one leaves a region over half as far behind as it was, batches take over until the region has caught up or is twice as far behind. The scene now ends in 22 s.

**Not chosen.** A sender could forgo a span that is not much smaller than its batches, if its link is full. But such a span still saves the receiver most of its reads of the disk, and a busy machine can look like a full link.

**Cost.** A region whose batches cannot gain on the load falls twice as far behind before it leaps again.

**Tests.** `TestAHealByLeapsOverThinLinksEnds` and `TestLeapsThatGainNothingDoNotFollowEachOther`.

**The scene of A212 on processes** had once left a region 22 s behind, beside three other clusters. It is too short for leaps. Beside other work on the same disk, its writes took 2 s even before the cut.
With its folders in memory, all three regions had caught up within 20 s of the heal, where the spare rate needs 14, and every later strong request was answered.
