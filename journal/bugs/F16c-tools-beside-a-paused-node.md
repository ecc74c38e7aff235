# F16c: One paused node held up an export at every shard

**Found by** a trial of import and export on real processes, with one node of nine stopped by `SIGSTOP`.

**How it showed.** Both gave every key. But an export of six shards took 37 s where it needs one, and an import took up to 40 s to begin, of the 60 that it allows a request.

**Cause.** Each step of an export tried a shard's nodes in the same order, and took seconds to give up the silent one. Its shards go one after another, so the waits added up.
The import's library asks its first addresses for routes at random, several times, and waits 10 s at each.

**Fix.** Backup, export and restore ask a node last if it was silent when last asked. An import pings its addresses first, and gives the library those that answer within 2 s.
With four times the keys, the export then took 5 to 7 s, and the import began after 4.

**Tests.** `TestAPausedNodeHoldsUpOnlyOneStep` and `TestAnImportLearnsNoRoutesFromAPausedNode`.

**Cost.** An import makes one more connection to each node of its region. A node that pauses during an import can still hold up a batch for 10 s.
