# Checkpoints that stay out of a write's tail

**Problem.** With [the log store](log-store.md), a second's write p99 at 400,000 ops/s was mostly 10 to 14 ms, but 15 to 27 every five seconds or so. At 800,000 it swung between 22 and 128.
The bad seconds were the same ones in each run, although the interval between checkpoints is random.

**Causes, found by reading.**

| cause | change |
| --- | --- |
| Under heavy load a checkpoint starts at 16 MiB, before its time. All nine copies of all shards reach that size together. | The size is drawn too, from 8 to 24 MiB. |
| Each changed row of over 1 KiB was copied in the event that began the checkpoint. | Past 256 KiB of those, rows of up to 16 KiB are written as they change. Larger ones still wait, for the reason in [C2](bugs/C2-small-writes-large-values.md). |
| Sorting and writing took a processor and the disk in one piece. | They rest for 1 ms after each 0.25 ms. That ends after a second, or a quarter of the time since the last checkpoint, or once anything but a checkpoint waits behind. |
| A hot row was in the batch once for each change, and the sort compared. | A row of the same size is overwritten in place, and the sort is by radix. `BenchmarkSettle` took 74 to 86 ms against 87 to 91, on a crowded machine. |

The table of hot rows [has since been removed](request-cost.md). An overwritten row still counts as unsaved. The prototype did not count it, but the budget for applying entries goes by that figure, and a flood on one key would have escaped it.

[Pacing checkpoints](write-tail.md) had shown nothing before. That was tried while they all still came at once.

**Measured** with `bench --items 50000 --users 50000 --duration 11s` on nine nodes and 32 cores, behind switches that are not in the history.
None and all alternated three times, and the first run of none met a busy host. No answer was wrong. Times are a causal write's, in ms.

| | p50 | p99 | p99.9 | ops per CPU-second |
| --- | --- | --- | --- | --- |
| 800,000, none | 34.8, 20.5, 16.5 | 188, 132, 132 | 313, 164, 211 | 44,100 to 44,700 |
| 800,000, all | 24.4, 22.4, 18.7 | 86, 64, 58 | 120, 81, 76 | 44,200 to 45,000 |
| 400,000, none | 6.1, 5.2, 4.3 | 19.8, 19.2, 14.3 | 34, 32, 33 | 25,100 to 27,000 |
| 400,000, all | 5.2, 5.0, 4.5 | 18.6, 16.0, 15.6 | 30, 23, 26 | 25,600 to 26,300 |
| 400,000, the drawn size alone | 5.0, 4.5 | 19.2, 14.1 | 28, 22 | 24,900, 25,900 |
| 400,000, slices alone | 5.0, 4.5 | 15.4, 13.5 | 25, 24 | 26,200, 26,500 |
| 400,000, fewer late rows alone | 5.3 | 15.7 | 30 | 28,000 |
| 400,000, hot rows and radix alone | 4.9 | 18.6 | 29 | 26,300 |

At 800,000, which saturates that machine, the p99 halves. The median rises by 2 ms, since the same work is now in every second.
At 400,000 only the p99.9 improves. No saving of CPU shows, and the single changes have too few runs to be ranked.

**A wrong guess.** Checkpoints are not what keeps the p99 over 10 ms at 400,000: an ordinary second has 11 to 15 with any setting. One second, the eleventh
from the start of the load, also has 19 to 33 in almost every run. That was [probably the collection of tombstones](slow-writes.md).

## A cache that is full of unsaved keys

The cache cannot evict a key that has changed until a checkpoint has saved it. With a cache of 1 MiB, collecting the tombstones of 2,000 hashes of 4 KB kept
up to 2.7 MB that way. Each key that was fetched for the next round was then evicted before its turn. In two simulator seeds of six, one node's core read 44 and 108 keys itself.

| change | keys that the core read, in those two seeds |
| --- | --- |
| Three rounds of fetches for an entry, in place of two; four rounds | 36 and 94; 141 and 206 |
| No more keys in a collection than the cache has room for | 48 in the first |
| **A checkpoint as soon as unsaved collections take a quarter of the cache** | none, in all six |

It applies only once the data has outgrown the cache. With a lane's cache of over 256 MiB, the older limit on unsaved bytes comes first.
