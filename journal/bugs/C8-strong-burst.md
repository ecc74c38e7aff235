# C8: a burst of strong writes to one thread hung its node

**Found by** the review of 0b1e928.

**How it showed.** 16,000 pipelined strong `XADD`s to a new thread stalled their node for a minute.

**Cause.** Each was priced while the thread was empty. After each, the node compared the whole thread with the region's copy.

**Fix.** The calls on a collection of over 64 elements wait for the end of the entry, and share one comparison. A round of the sweep,
which compares too, now ends after 16 MiB of keys ([C3a](C3a-work-that-was-not-counted.md)).

**Test.** `TestABurstOfStrongWritesToOneRedisStreamIsNotQuadratic`. On a real secure cluster, another user's longest wait was 0.2 s.

**Cost.** None that was seen.
