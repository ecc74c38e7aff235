# New keys after a restart

**Problem.** A table knows that a key is new only once it has read all its rows. It stopped reading when the cache was full, so with
more data than cache every new key was searched for on disk, and the core waited for those that were not fetched in time.

Measured on one node a region, restarted with 200,000 keys of 300 bytes and `cache_mib = 16`, and the disk in memory. Three loads of 96,000 `SET`s follow, 8,000 at a
time. Figures are the searches that the core waited for, on the node that took the writes, in one or two runs.

| option | new keys | more new keys | old keys |
| --- | --- | --- | --- |
| as it was | 35,000 to 39,000 | 28,000 to 34,000 | 38,000 to 46,000 |
| **a census: read on in the background, and put the keys in the filter of evicted ones** | 12,000 | 5 | 42,000 |
| that, with 65,536 fetches at once and not 1,024 | 3,500 | 4 | 7,000 |
| that, with 512 at once and a queue, and reading again what a checkpoint overtook | 2,300 to 20,000 | 8 to 21 | 72,000 to 74,000 |

The census runs only for a table that is waiting for the disk often, a page of 2 MiB at a time. Keys before its place are known at once.

The queue failed because it moves only between turns, which are long just when it matters. More fetches at once help here, but on a slow
disk a client's read would wait behind them all (reasoned). Checkpoints overtook under 2% of fetches, so that was left too.

## Waiting for cold keys

Writes to old, uncached keys waited for the disk in the core when they were applied before their fetch ended. 834d27b has the entry wait instead, for up to a heartbeat.
[Measured](../docs/scale.md#waiting-for-cold-keys) on nine two-core machines with four times as much data as memory, **it did not help**. Profiles are of one node for 8 s; stacks were sampled 135 times.

| | read in the core (5ee3a88) | the entry waits (834d27b) |
| --- | --- | --- |
| causal write p99 at 20,000 ops/s, three alternating runs | 91, 134, 358 ms | 225, 369, 635 ms |
| failures in the 45 s after a restart under that load | 0 to 1,700 | 15,000 to 36,000 |
| stacks with the core in a read of the store, at 20,000; at 50,000 | 16; 53 | 5; 38 |
| the node's CPU in background fetches, at 20,000; at 50,000 | 59%; 62% | 65%; 66% |
| in the core | 17%; 16% | 15%; 16% |

Up to 150 entries a second waited on a node, and the core did read less. But it was in a turn in over 80% of the samples while using a fifth of a processor:
it mostly waits for CPU, which the fetches and the network's emulation take. A fetch costs about half a millisecond of CPU, much of it in opening one file after another
and in the block cache, for whose lock the core's own reads also queue.

It is taken out again; 834d27b has it, with a simulator test in which it spared the core most reads. Counting reads was the wrong measure.

**Left open.** Cheaper fetches are what is needed. The state store lets 24 sublevels pile up before it compacts, and a search visits each; that would also explain why both versions
slowed as the load went on (reasoned, not measured). Why waiting does harm just after a restart is not known, and it was not tried with CPU to spare or a slow disk.
The filter is made for 1.6 million keys of a shard, and past that it spares fewer searches.
