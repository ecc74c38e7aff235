# B3: one read of many sets stopped every node

**Found by** an independent test of transactions. One transaction read the sizes of 120 sets of 10,000 members, which had been written causally.
No region served a write for 1.4 to 3.5 s.

**Cause.** The coordinator compared and encoded all the keys in one event, and every replica merged them in one entry.

**Fix.** If the keys beside the largest differ in size by over 8 MiB of effort, or take over 64 MiB to compare, they are first merged a few at a time, by strong reads of their own. Those pay rations like any others.
What a refused transaction has merged stays merged, so its repeat goes on from there. If over 64 MiB differ again after that pass, it gets `OVERLOADED`.

**What failed.** The first rule went only by the effort to compare, which is the whole key as soon as one member differs. An independent test found that a transaction on ten busy sets was then refused every time.
The second went by sizes, and another test brought the stall back with sets whose scores had all been rewritten. So a transaction whose offers turn out to have over 65,536 cells merges ahead too.

On real processes the longest wait of another client fell to 0.3 s, on crowded cores.

**Cost.** The first transaction on such keys takes a round trip for each few of them. One on more than about twenty busy sets of 10,000 members is always refused, where it used to stop the lane.

**Test.** `TestATransactionMergesManyLargeKeysAFewAtATime` and `TestATransactionOnSomeBusySetsIsAnswered`.
