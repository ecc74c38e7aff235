# L10: A read of a deleted key went backward

**Found by** the review of 0b1e928.

**How it showed.** A causal `GET` gave nil at the leader. With that reply's token, the next gave the deleted value at a follower that was out of touch.
The tombstone had been collected and the key evicted, and then something loaded the key without changing it, such as a `ONCE` repeat.

**Cause.** A missing key stands in the past of all that were dropped whole (`Table.Collected`). `Table.Record` cached the key before giving it that past,
and `Glance`, which cannot look at the table, returned the vector as it was cached. So the token lacked the deletion.

**Fix.** `Record.store` gives a missing key its past. Every way into the cache goes through it, so no caller can forget to.

**Tests.** `TestAReadOfACollectedKeyDoesNotGoBack`, and `TestAMissingKeyHasItsPastHoweverItIsCached` for each way in.

**Cost.** None.
