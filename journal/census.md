# New keys after a restart

*Partly superseded: [entries now wait for their keys, and the store compacts early while it is searched](beyond-memory.md).*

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
[Measured](scale-runs.md#waiting-for-cold-keys) on nine two-core machines with four times as much data as memory, **it did not help**. Profiles are of one node for 8 s; stacks were sampled 135 times.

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

## Cheaper fetches

The state store lets 24 sublevels pile up before it compacts, and a search visits each. On one node's files, alone, a search took 36 to 52 µs with 26 sublevels and 13 to 20 with none.
So we tried three things. **None is kept.** The versions ran side by side, each as three nodes with `cache_mib = 64` under `bench --rate 15000`, for 90 s after two minutes of load.
The machine's host was busy, and differently so in each run, so compare only within a column. Figures are ops per CPU-second, and the p99 of causal reads in ms.

| | first run | second | third | fourth |
| --- | --- | --- | --- | --- |
| as it is | 4,908; 700 | 4,547; 2,081, and 6% failed | 5,576; 218 | 4,686; 87 |
| always compact at 4 sublevels | 5,159; 227 | | | |
| compact where the searches fall, when they are many | 4,818; 774 | | | |
| that, and faster (523d693) | | 5,224; 403 | 5,084; 223 | 4,704; 89 |
| that, and keep iterators open between searches (eea89eb) | | 5,532; 639 | | |
| only keep iterators open | | 5,345; 2,359 | | |

Compacting on demand helped once and not twice more. Fetches fell from 46 to 59% of the CPU to 43 to 51%, and compaction took that back. So the sublevels were a smaller part than we had guessed.
Always compacting early looks better, on nine nodes too (2,590 against 2,308 at 40,000 ops/s, once). But it wrote a quarter more, which is what lengthens a write's tail when the data fit in memory, and we did not measure that.

**Left open.** Fewer fetches would do more than cheaper ones: all nine copies read a cold key to apply each write to it. Why waiting does harm just after a restart is not known.
The filter is made for 1.6 million keys of a shard, and past that it spares fewer searches.
