# K92: Two failures that looked like stalls beside a copy

Neither was traced to a fault of the system's.

## A script's copy outlasted its own bound

**Found by** the tests at 37241e7b. `TestAnOldTableServesWhileItsLeapWaitsForAnotherRegionsCopy` ended with nodes that were not ready. At 2f40ae29, with [K91](K91-chain-into-a-slow-log.md) mended, so did 4 of 24 seeds.

**Cause.** The script makes a copy slow on purpose: 16,000 keys in pages of 800 bytes, at a round trip each. From `eu` that took 52.7 s, and from `ap`, twice as far away, 103.5 s.
The script allowed 53 s, and either region may be the source. No copy stood still or began again, and the cluster was ready as soon as it had ended.

**Fix.** The test was wrong. Both sources are now equally near, and there are 14,000 keys, so the copy ends about 6 s within the same bound. 21 seeds pass. Fewer keys alone would not do:
the copy must also outlast 30 s.

## The standing check's `backlog` on busy cores

**Found by** the standing check (seed 645455, at 3702f21c), which shared four cores with another cluster and a compiler. 37 of 277 strong requests in `us` and `ap` timed out, nearly all within 1.5 s of `eu`'s return.

**Cause.** It is not [K41r](K41r-copied-shards-reveal-late.md), which refuses in the region that copies. Within a second of `eu`'s copies going on, five of the six nodes of `us` and `ap` called their log writes slow or stuck,
and regional leaders were silent for over 160 ms. Requests were answered up to 0.37 s after their own timeouts, which only a process that is not running does. We infer that `eu`'s catching up took the cores and the disk that all nine shared.
The same seed passed alone on those cores, and at 2be15a2f on three, with `-load 100`. That run had copies after the second cut, but they began anew, so one that continues has not been tried again.
