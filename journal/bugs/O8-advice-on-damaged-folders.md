# O8: `erase` advised a `compare` that cannot work

**Found by** an independent test of storage, on real processes.

**How it showed.** `erase` said to check a folder `damaged-1` with `tidemark compare`, which refused it.

**Cause.** `compare` replays a node's logs on its state, and such a folder has only one of the two, or only one table's files.

**Fix.** `erase` advises `compare` only for a folder `struck-N`. For `damaged-N` it gives the manual's rule: the folder matters only after an override, or if writes are missing. No tool reads such a folder yet.

**Test.** `TestEraseAdvisesCompareOnlyForWhatThatCanRead`.

**Cost.** None.
