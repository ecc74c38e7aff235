# A numeric cursor over rows in key order

**Problem.** Redis clients parse `SCAN`'s cursor as a number, some as a double. Redis walks a hash table, where a number
is a place. Here rows are in key order, and a place is a key of up to 1 KiB.

**Options**, reasoned about.

1. Put rows in the order of a hash. A stateless cursor, but a new disk format, and neighbouring keys would stop sharing prefixes.
2. Let the cursor be a slot, and filter the shard by it. Each step would read the whole shard.
3. Keep the place on the node that the client talks to. A pool behind a load balancer would lose it at every step.
4. Keep it at the shard's regional leader, under a random number.

**Choice: 4** (`internal/scan`). The cursor is a slot and that number, in 53 bits. The slot routes a step as a key routes
any read. A lost bookmark starts the shard again, which Redis's promise allows, since it permits repeats. A cursor from
another region is refused, or a client that alternated between regions would start again for ever.

Steps read only the disk, outside the core, so they evict nothing from the cache and hold up no request. The price is one
early checkpoint when a scan enters a shard; without it `TestScanMissesNoKeyWhileLeadersCrash` misses keys. `redis-cli --scan`,
at ten keys a step, listed 100,000 keys in 10 s on a busy machine.
