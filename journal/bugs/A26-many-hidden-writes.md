# A26: Many hidden writes stopped every checkout of a healthy shard

**How it showed.** Some shards were stopped in `eu`, so 1,500 writes to a healthy one [stayed hidden](A1-stopped-shard.md). Two regions lost power, and that shard's strong log was founded.
Every strong write with an id there then got `NOQUORUM`, on untouched keys too, until `eu`'s machines returned. `status` did not mention it.

**Found by** a tester who attacked the fix of [L18g](L18g-overtaken-in-a-stream.md), on real processes.

**Cause.** Each such request searched the hidden writes for a [lost one](L18e-hidden-but-not-lost.md) to its key. Past 1,024 it gave up, and took the key to have one.

**Fix.** Each replica reads the hidden writes within the accounts once, up to 1,024 of a stream in each tick, and lists by key those that hold a strong write (`regional/streams_hidden.go`).
A request reads only those listed for its key, and any that have yet to be looked at. The list is in memory alone, and is begun again when its stream is replaced.

**What stayed.** The list held 65,536 writes of each stream, and a request read 16 KiB of them: [K48](K48-hidden-but-not-lost.md).

**Cost.** A few MiB for each replica at worst, for 20 minutes after a founding.

**Tests.** `TestManyHiddenWritesStopNoCheckoutWithAnIDAfterAnUncleanRecovery`. With the mutant `strong-orphan-index`, which lists nothing, a repeat overtakes a hidden write.
