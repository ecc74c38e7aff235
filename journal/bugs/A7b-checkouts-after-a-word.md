# A7b: After an operator's word, a stopped shard elsewhere refused every checkout

**How it showed.** Two of `eu`'s machines were down, `ap` rebooted, and its disks were trusted with `--risk-strong-writes`. Every strong write with a `ONCE` id then got `NOQUORUM` in `us` and `ap`, until `eu` was back.
The scenario `blocked-neighbour` failed on it, with seed 542136 at f36b9a3.

**Found by** the tester who ran the standing check.

**Cause.** The first fix of [L18g](L18g-overtaken-in-a-stream.md) waited for the stream of each region that was in touch, after any bootstrap in doubt. `eu`'s last machine answered, but its stream could not close.

**Fix.** That of L18g. A bootstrap that an operator's word covers has lost nothing, and leaves no wait.

**Test.** `TestATrustedStrongLogStopsNoCheckoutWithAnIDBesideAStoppedShard`. Since [A25](A25-word-after-the-founding.md) two mechanisms each pass it, so it has no mutant. The same steps on real processes now refuse nothing.

**Cost.** None beyond L18g's.
