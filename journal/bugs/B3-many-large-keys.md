# B3: one read of many sets stopped every node

**Found by** an independent test of transactions. One transaction read the sizes of 120 sets of 10,000 members, which had been written causally.
No region served a write for 1.4 to 3.5 s.

**Cause.** The coordinator compared and encoded all the keys in one event, and every replica merged them in one entry.

**Fix.** If the keys beside the largest take over 4 MiB of effort to compare, they are first merged a few at a time, by strong reads of their own. Those pay rations like any others.
What a refused transaction has merged stays merged, so its repeat goes on from there. If over 64 MiB differ again after that pass, it gets `OVERLOADED`.

On real processes the longest wait of another client fell to 0.3 s, on crowded cores.

**Cost.** The first transaction on such keys takes a round trip for each few of them.

**Test.** `TestATransactionMergesManyLargeKeysAFewAtATime`.
