# O2: An import from a replica did not check its primary

**Found by** an independent test of the import, with real Redis servers.

**How it showed.** In three ways, and each time the import exited with 0.

- To connect to a full primary made it evict 147 of 4,926 keys, which were then in neither store.
- An interrupted import went on from its position although the primary had taken writes. The replica had yet to get them, or had got them by a full resync. Up to 273 of 1,000 changed keys kept their old values.
- A replica whose clock was ten minutes fast hid every key that had less than that to live, and shortened the lives of the rest.

**Cause.** The import watched its source's evictions, writes and clock. But a replica only mirrors those of its primary, which was asked for its offset and then forgotten.

**Fix.** The import keeps its connection to each primary in the chain, and holds it to what it requires of a source. It must have room at the start, and have evicted nothing and kept its role by the end.
Its count of writes is part of the fingerprint. The replica's clock must be within 2 s of the top primary's, at the start and at the end. A replica that has evicted keys by itself is refused too.

**Tests.** `TestAReplicaThatMayLackKeysIsRefused`, `TestAnImportFromAReplicaWatchesItsPrimary` and `TestAWriteAtThePrimaryChangesAReplicasFingerprint`.

**Cost.** An import from a replica fails if its primary is full or is gone by the end, or if either refuses `TIME`. To learn that a server is full still takes a connection, which can cost it keys, as in [F15](F15-import-evicted-its-source.md).
