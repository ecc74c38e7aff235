# X11: A strong field that raced a removal lost its TTL

**Found by** working through the fix of [X9](X9-told-field-lost-its-ttl.md).

**How it showed.** A strong `HSET` races a key's first `EXPIRE`. A causal `HDEL` removes that field, and a causal `DEL` or refill then races a second strong `HSET`. The second field stays, with no TTL.

**Cause.** The strong log keeps an endless term for the first field, until some write says that it saw that. The `EXPIRE` did not see it, the `DEL` found only its tombstone, and no vector names strong writes.

**Fix** (version 6). A publication brings a key's whole agreed state, so a region that has the second field's lease has had every strong write before it. When such a term is all that keeps the key, the region looks for a write that it was for.
If none is left, it ends the term with a write of its own.

**Not built.** A `DEL` could go by tombstones. But a strong field that a weaker write has overwritten leaves none, and each refill of a queue would have to go through all of them.

**Cost.** One pass over the key in each region, each time that such a term comes into force. A key that only the strong log reads shows the field until a region's write has been offered.

**Tests.** `TestAStrongFieldKeepsItsTTLThoughAnEarlierOneRacedTheExpire` and `TestAStrongFieldExpiresThoughAnEarlierOneRacedTheExpireAndWasRemoved`. The judge no longer excuses it.
