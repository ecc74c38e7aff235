# C2: small writes that met large values exhausted memory

**Found by** the review of 0b1e928.

**How it showed.** After a cut, 20,000 small `SET`s lost to one of 1 MB. The node passed 4 GiB, and again at every start.

**Cause.** Each moved the key's vector, and so added its whole row to the next checkpoint. One entry could reveal any number of writes.

**Fix.** A row of over 1 KiB is taken from the cache once, at the checkpoint. That alone left the same crash for many different keys, so
revealing now stops when the entry's [effort](C3-effort-of-an-entry.md) is spent, and goes on in the next. It stops between two writes, in the order
of their stamps, and the shard's frontier moves only when all that was admitted shows. A table over which streams are being replayed does not serve.
A page of a copy and a collection stop in the same way.

Two relatives were found by reading. A small change kept a whole cart in the cache until the checkpoint, and did not bring that forward. A queue kept
128 chunks from the disk however large they were. Both are now counted in bytes.

**Tests.** `TestSmallWritesThatMeetALargeValueDoNotEachCopyIt` is the first case. Each of these was seen to fail without its fix:
`TestSmallWritesThatMeetManyLargeValuesAreRevealedOverSeveralEntries`, `TestAPageOfSmallRowsThatMeetLargeValuesIsCopiedOverSeveralEntries`,
`TestATableDoesNotServeUntilTheStreamsHaveBeenReplayedOverItsCopy`, `TestSmallChangesToLargeCachedHashesBringTheCheckpointForward` and
`TestReadingLargeRecordsKeepsFewInMemory`. On real processes the first case peaked at 54 MiB. With 3,000 different keys of 1 MB, and
`cache_mib = 256`, no node passed 1,194 MiB in two runs.

**Cost.** The state's header has a vector and a flag more. Checkpoints come sooner when many large carts or threads change.
