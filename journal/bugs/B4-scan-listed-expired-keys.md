# B4: a scan listed keys that had expired since it began

**Found by** an independent test of the core. Keys were given half a second to live after a scan's first page. Its later pages listed them for up to 8 s after their time,
although `GET` on the same connection gave nil.

**Cause.** A step reads the last checkpoint, and asked for a key's present state only if the *stored* record was overdue.

**Fix.** When a step returns to the core, each key that it found is looked up in the cache, where any key with unsaved changes must be. One that has gone, has changed its type or is overdue is judged by its present state.

**Cost.** One lookup in memory for each key listed.

**Test.** `TestAScanListsNoKeyThatHasExpiredSinceItBegan`.
