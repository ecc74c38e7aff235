# K42: A slow log was taken for one with a backlog

**Found by** independent runs of fresh seeds: 3102007 and 5320260, both with `--lasting`.

**How it showed.** With one machine of a region dead and one lagging by 1.1 s, the sound third answered `BEHIND` to tokens from
another region, though there was no cut. The second seed had a hung disk beside two slow ones.

**Cause.** A shard asked for spans when it was many writes and over a second behind. A log whose commits take over a second
always is. Its senders then rested their batches for spans, which take several commits, so that the region was further
behind at the end than at the start, and asked again. The two seeds had 13 and 24 targets. With the usual limits it would take
30,000 writes to one shard within about one slow commit.

**Fix.** The second is lengthened by the log's `Slowness`. With that one change to 288c6e3, both seeds pass.

**What is left.** The simulator also draws spans of a few hundred bytes. A chain goes one link for each commit, so into a slow
log such links can go slower than the writes come, and after a real cut the region then stays behind. One run of four did so
with links of 2,000 bytes, and none with 200,000; real ones have 128 MiB. [K91](K91-chain-into-a-slow-log.md) has since mended that.

**Cost.** A region with a slow log takes the backlog of a cut of a few seconds by batches.

**Test.** `TestARegionWhoseLogsAreSlowKeepsUpWithTheOthers`.

**A slow third region.** A seed with lasting faults then showed a healed region's strong requests stalled for 20 s. Its batches to the
quick region rested until the slow one had the span too. They no longer wait for a region whose machines lag. That seed failed
without this change and passed with it. No script pins it, since it depends on the timing of the spans.
