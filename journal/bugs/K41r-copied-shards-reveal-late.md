# K41r: A shard that takes no span still reveals its backlog after a leap

**Found by** the developer who mended [K41](K41-refused-after-a-leap.md), on running its first case again. **Open.**

**How it showed.** The standing check's `backlog` (seed 8872), on five cores, failed 5 causal requests of 363 in the region that was copying, about when its copies ended.
Nodes of all three regions were stalling then, so a lack of processors had a part in it.

**Cause.** A shard that has itself copied takes no spans. If another's copy is interrupted, and goes on from a later past, all that the first has received meanwhile is
revealed after the leap, and tokens wait for that. By reasoning, spans also cannot go before version 4, while the third region is away, on a disk that is short of room,
or in a stream that has had a recovery.

**Weighed, and not built.** Spans over a copied table would meet rows that are ahead of their streams, which the rules for collected tombstones do not cover.
Revealing into the new table while the old one answers looks sound, but needs a second frontier in the header, and a rule for a leap that is given up.

**Test.** `TestAShardThatHasCopiedHasLittleToRevealAfterALaterCopy` is expected to fail.

**A lead.** At 7200a638, the standing check's `backlog` failed at seed 949793. Two of `ap`'s nodes restarted in turn while it copied every shard, and it was then cut off again.
From the second restart until 6 s after the heal, 27 s in all, about half of its causal probes were refused at once, as their shards had "stopped receiving another region's writes".
That is the symptom of A64. Nothing was lost or wrong. It has been neither traced nor repeated.
