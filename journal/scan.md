# A numeric cursor over rows in key order

**Problem.** Redis clients parse `SCAN`'s cursor as a number, some as a double. Redis walks a hash table, where a number
is a place. Here rows are in key order, and a place is a key of up to 1 KiB.

**Options**, reasoned about.

1. Put rows in the order of a hash. A stateless cursor, but a new disk format, and neighbouring keys would stop sharing prefixes.
2. Let the cursor be a slot, and filter the shard by it. Each step would read the whole shard.
3. Keep the place on the node that the client talks to. A pool behind a load balancer would lose it at every step.
4. Keep it at the shard's regional leader, under a random number.

**Choice: 4** (`internal/core/scan`). The cursor is a slot and that number, in 53 bits. The slot routes a step as a key routes
any read. A lost bookmark starts the shard again, which Redis's promise allows, since it permits repeats. A cursor from
another region is refused, or a client that alternated between regions would start again for ever.

Steps read only the disk, outside the core, so they evict nothing from the cache and hold up no request. The price is one
early checkpoint when a scan enters a shard; without it `TestScanMissesNoKeyWhileLeadersCrash` misses keys. `redis-cli --scan`,
at ten keys a step, listed 100,000 keys in 10 s on a busy machine.

## Bounding a step

**Problem.** A step was bounded by its count of keys, and a key can cost the product of its length and the pattern's. Steps also
shared the store's 16 background readers with requests, and ran even when their time was up or their connection had closed.

**Options**, reasoned about. A matcher that tracks all positions at once, as bits, would take about a hundredth of the time on such
patterns. But large values and collections make a step slow too, so a budget is needed anyway, and with one the simple matcher
is enough. Refusing long patterns would break Redis's promise and leave the other two costs.

**Choice.** A step adds up estimates of its work, and ends at 10 ms. All of a node's scans share two readers, behind a queue of 128.
A step that waits there is dropped when its time is up or its connection has closed.

Measured once, on a local cluster of three nodes with 12,000 keys of 1 KiB, at `COUNT 10000`:

| | before | after |
| --- | --- | --- |
| slowest step of `MATCH cart:*aaa…ab`, with 500 a's | 11 s | 34 ms |
| that whole scan | 21 s in 2 steps | 30 s in 2,000 |
| a step of `MATCH cart:*[bbb…b]`, with 1,000 b's | 16 s | 11 ms |
| cores busy after sending twenty of the first and hanging up | 16, and 10 after ten seconds | 0.12 in the first second, then idle |
| a whole scan with `MATCH cart:*` | 0.24 s | 0.25 s |

**What is left.** A client that keeps scanning can keep both readers busy, and fill the queue for [others of its own user](bugs/C10b-scans-of-one-user.md).
A step that was forwarded does not learn that its caller has gone, and the node cannot tell a connection that was closed
politely until a reply to it fails. Either way a step is the most that each request costs. Rows that Pebble has deleted but not yet
compacted are skipped outside the budget.
