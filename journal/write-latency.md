# What a write waits for

**Problem.** The first limit to break is always the p99 of causal and eventual writes. At 320,000 ops/s one took 7 ms at p50, of which an fsync is 0.7.

We timed each stage, put every candidate behind a switch, and ran them for 6 or 8 s each on a quiet machine, with the unchanged setting in between.
These are single runs, and the unchanged setting itself varied by 2 ms at p50, so only large or repeated differences were believed.
The switches were scaffolding, and are not in the history.

| change | write p50 / p99, ms | kept? |
| --- | --- | --- |
| none, at 320,000 ops/s | 4.9–7.4 / 11–19 | |
| Three together: the core writes small frames to the socket itself; the log's goroutine does not run the core between fsyncs; appends go out before anything is applied | 3.9–6.5 / 7.4–17 | yes; a round trip in the region fell from 0.9 to 0.65 ms |
| and 2, 4 or 6 threads for 3 | 7.8 / 42; 4.8 / 9.5; 5.4 / 11 | 6. With 3, an fsync, a compaction and the loop left nobody to poll the network |
| and the runtime's monitor thread allowed to oversleep | 4.6 / 9.2, and 1.3 fewer cores | yes |
| frames in a region 1 ms apart, not 0.5; or not spaced | no difference; 1 ms saves about half a core | 1 ms |
| proposing every 0, 0.5 or 2 ms, not 1; exact timers; events waiting for the next timer; ticks of 2 or 10 ms | no difference that repeated | no |
| frames between regions 5 ms apart | the same, and strong requests 3 ms slower | no |
| each node held to three cores | p50 0.7 lower, p99 worse in four runs of five | no |
| three shards, not six, at 400,000 | p99 perhaps 1 ms lower | no; the cluster could hardly grow |

**The finding that mattered was in the noise.** The second run of every series was bad, whatever it tested: 20 s after the load, all nine nodes
compacted. Pebble starts at *half* of `L0CompactionThreshold` sublevels, so each shard was rewritten every 48 s, 66 MB for as little as 5 MB of news.
Checkpoints are now ten seconds apart and written as tables of their own, with no second log and no memtable; compaction waits for 24 of them,
and is paced unless it is falling behind. We first paced its *output*, which left the log's store free to read
its 800 MB of deleted entries at full speed; now its input is paced. The price is a restart that replays up to fifteen seconds of log, and a log store that
now writes most entries twice.

**Not built.** A log of our own with direct writes would save two hand-offs of the 0.6 ms commit, and that second write; we kept the library.
Prefetching keys before applying them needs batches, and an entry holds three or four writes.

**Causal reads at the leader, or at any replica that covers.** Both were built, and run alternately three times at 250,000 ops/s.
With reads at the leader only (`6e635b9`), their p50 was 2.6, 2.3 and 2.1 ms and their p99 7.5, 6.0 and 5.3. At any replica that covers, p50 was 0.6, 0.6 and 1.2,
and p99 2.9, 2.4 and 7.1, the last on a busy host. CPU was much the same. Any replica it is. Only about one read in a thousand is then forwarded, so tokens
that name shards were not built.
