# X11: A strong field that races a removal can lose its TTL

**Found by** working through the fix of [X9](X9-told-field-lost-its-ttl.md). It is open.

**How it shows.** A strong `HSET` races a key's first `EXPIRE`. A causal `HDEL` removes that field, and a causal `DEL` or refill then races a second strong `HSET`. The second field stays, with no TTL.

**Cause.** The strong log keeps an endless term for the first field, until some write says that it saw that. The `EXPIRE` did not see it, the `DEL` found only its tombstone, and no vector names strong writes.

**Why it stays.** A `DEL` could go by tombstones. But it has not been shown that a region which has a strong write's tombstone has every earlier strong write too, and a mistake would lose one.
A refill would also have to go through all of its key's tombstones. Neither was built.

**Test.** `TestAStrongFieldKeepsItsTTLThoughAnEarlierOneRacedTheExpire`, which is expected to fail.
