# L9: After two regions lost their disks, causal reads missed strong writes

**Found by** the review of 0b1e928.

**How it showed.** Two regions were wiped while the third's copy of a shard was stopped. Reads then missed strong writes, even with their own tokens, until a strong request touched the key.

**Cause.** The strong log's journal drops an outcome when two regions say that they have it. The sweep after a recovery trusted those words, though both regions had lost their disks.

**Fix.** A word records its region's epoch and what that region showed, and one from a fenced epoch is refused. If no region that vouched can be shown still to have the outcomes,
the sweep publishes the whole agreed table. Keeping the journal for all three regions would let it grow without bound while one is dead, and would not cover three losses in turn.

**Tests.** `TestAStrongWriteShowsAfterTwoRegionsLoseTheirDisks`. The same faults on real processes, which had failed 4 runs of 4, passed their one run.

**Cost.** After such a loss each region reads the shard's whole agreed table once, and `SCAN` and backups wait for that. The strong log's header grows by 96 bytes.
