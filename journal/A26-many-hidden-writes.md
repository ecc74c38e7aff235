# A26: Many hidden writes stopped every checkout of a healthy shard (open)

**How it showed.** Some shards were stopped in `eu`, so 1,500 writes to a healthy one [stayed hidden](A1-stopped-shard.md). Two regions lost power, and that shard's strong log was founded.
Every strong write with an id there then got `NOQUORUM`, on untouched keys too, until `eu`'s machines returned. `status` did not mention it.

**Found by** a tester who attacked the fix of [L18g](L18g-overtaken-in-a-stream.md), on real processes.

**Cause.** Each such request searched the hidden writes for a [lost one](L18e-hidden-but-not-lost.md) to its key. Past 1,024 it gave up, and took the key to have one.

**Test.** `TestManyHiddenWritesStopNoCheckoutWithAnIDAfterAFounding`.
