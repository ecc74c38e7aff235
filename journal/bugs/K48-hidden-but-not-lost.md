# K48: Hidden strong writes held up requests, though none was lost

**Found by** the developer who mended [A26](A26-many-hidden-writes.md), by reading. A script now shows it.

**How it showed.** A shard was stopped in `eu`, so its publications to another stayed hidden abroad. Forty of 1 KiB went to one key. After a founding of that shard's strong log, the key refused strong requests in `us`, and `status` did not say so.
Over 65,536 such writes would have stopped every key.

**Cause.** The index listed every hidden strong write. Whether one was lost was left to each request, which gives up after 16 KiB.

**Fix.** A second pass compares the listed writes with the agreed state, 64 in a tick, and drops those that it has. That makes room, so the first pass always comes to its end.
Lost writes stay listed, and past 65,536 of those only their keys are kept, in a Bloom filter. The lists begin again whenever the strong log may have lost more.

To compare in the first pass would be simpler. But each comparison may read the disk, and every key waits until that pass has ended.

**What must wait.** The key of a write that is both lost and hidden, or a later write would [overtake it](L18e-hidden-but-not-lost.md). `status` now names the region whose writes those are.

**Tests.** `TestManyHiddenStrongWritesToAKeyStopNoCheckoutOfIt` and `TestAnyNumberOfHiddenWritesHoldUpOnlyTheKeysOfThoseThatMatter`. The mutants are `hidden-unsifted` and `hidden-sifted-out`.

**Cost.** After a founding, each replica reads a hidden strong write twice, and its key once. The filter takes up to 7 MiB more, and past some millions of lost keys holds up others too. No format changed.
