# S23: A backlog of transactions was revealed in one entry

**Found by** an independent test of replication.

**How it showed.** After a cut, the returning region read 87,000 cold keys in its lanes, and calls to other shards took 1 to 2 s.

**Cause.** An entry reveals only 1,024 records of a stream, so that their keys can be fetched first. But a bundle is one record, however many keys it has.

**Fix.** From version 6 a bundle counts each of its keys.

**Tests.** `TestAnEntryCountsEachKeyOfABundle`.

**Cost.** It waits for version 6. One bundle is still revealed whole, and may have more keys than can be fetched first.
