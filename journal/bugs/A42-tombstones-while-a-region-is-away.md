# A42: while a region is away, a key with many deletions takes no new names (open)

**Found by** a tester of the core, on real processes.

**How it showed.** `ap` was cut off, or stopped. Clients in `eu` added and removed fields of a cart of about 1,000, with new names each time.
After 130,000 removals every `HSET` got `ERR`, even after `DEL`, until about 10 s after `ap` was back.

**Cause.** No tombstone is collected until all three regions have it, and a key keeps at most 131,072 elements and 20 MiB, tombstones included ([C7](C7-order-of-fields.md), [C1](C1-too-large-for-the-stream.md)).

**What was mended** (`evaluate/limits.go`).

- The refusal is `OVERLOADED`, and says what it waits for. `ERR` is left for a key whose live elements are too many.
- It is not kept under the write's `ONCE` id. The `ERR` was, so a retry got it again after the region was back.
- A write that adds no name is served, within the 20 MiB: one that replaces or increments a field, or sets a deleted one again ([A44](A44-false-errors-at-the-limits.md)).

**What was tried for the rest.**

| option | verdict |
| --- | --- |
| Do not count tombstones | Built, and run on nine processes in a cut. `HGETALL` of a cart of one field took 0.08 s at the present limit, 0.44 s with a million tombstones and 0.86 s with two, in one event. By then a strong `HLEN` got `ERR`, as the key was too large to merge, and no removal could mend that. It brings back C7, with no bound |
| Let a `DEL`, or one timestamp, stand for all the key's tombstones | Reasoned. An earlier `HSET` in `ap` must lose if its field was deleted here, and be kept if it was not. Only the names tell those apart, so no state of bounded size can: it would lose an acknowledged write, or the copies would differ |
| Collect once the two healthy regions have a tombstone | Reasoned. The same, and a copy of the absent region's rows would bring deleted fields back |
| Keep tombstones in rows apart, and merge a key with the agreed state in several entries | Reasoned, and would mend it. It changes the table, its copies and digests, and the rule that a strong request merges its whole key in one entry. Not built |

**Tests.** `TestAKeyWithManyDeletionsTakesNewFieldsWhileARegionIsAway` shows what is open. `TestAWriteThatTombstonesCrowdOutCanBeRetriedWithItsID` and `TestAWriteIsJudgedByWhatTheKeyWouldThenHold` show what was mended.

**Cost.** It changes what an entry of either log does. A client that retries `OVERLOADED` now spends its whole timeout on such a write.

**Since version 4** a removal takes only what it saw, so the second option's objection is gone: one vector for each key could stand for its tombstones.
That was reasoned through, and not built. A span, a continued copy of a table, a strong request's offer and a publication each carry a deletion only as its
tombstone. All four would have to delete by what the other copy lacks, and so move whole keys, and the digests that spare comparing them would no longer agree.
A mistake there loses writes, where this bug refuses them. [F30](F30-busy-queue.md) mended the same refusal in a healthy cluster.
