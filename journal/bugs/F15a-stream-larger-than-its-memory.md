# F15a: An import could ask for a stream that its source had no room to send

**Found by** a reading of [the import's pacing](F15-import-evicted-its-source.md), and then measured on Redis 7.0.

**How it showed.** A stream of 1,000 entries with a field's name of 1,400 bytes takes 33 kB, and its reply 1,457 kB. The import allowed 774 kB, so a source near its limit could evict keys.
Where even the estimate did not fit, the stream was named and not copied.

**Cause.** Redis keeps the names once for each block of entries, and sends them with every entry. The estimate was a fixed eight times the memory.

**Fix.** Each entry now counts for a whole block's worth of names, which is 4 KiB unless `stream-node-max-bytes` has been raised. That is far too much for most streams,
so one that may not fit is read in pages that do.

**Tests.** `TestTheEstimateForAStreamCoversTheNamesInEachEntry`, and `AStreamThatGrowsAsItIsRead` in `TestImportAndExport`.

**Cost.** Fewer streams share a pipeline: about 8,000 entries' worth.
