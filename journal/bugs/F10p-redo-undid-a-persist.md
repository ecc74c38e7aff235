# F10p: A redo brought back an `EXPIRE` over a later `PERSIST`

**Found by** an independent test of the [redo](F10-surviving-copy-deleted.md), on real processes, before any release had it.

**How it showed.** A recovery gave up an `EXPIRE`. Its client then sent `PERSIST`, and a strong `TTL` gave -1. When the disks returned, the key expired.

**Cause.** A `PERSIST` that finds no deadline writes nothing, so the key's vector showed no later write.

**Fix.** A redo gives no deadline to a key that exists without one. That key stays set aside. To have every such `PERSIST` write was rejected: it would then also beat concurrent deadlines in ordinary use.

**Cost.** Such a key's other given-up writes do not return either.

**Test.** `TestARedoUndoesNoPersistThatFoundNoDeadline`.
