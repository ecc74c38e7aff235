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

**Left open.** Writes to old, uncached keys still wait for the disk when they are applied before their fetch ends. Applying could wait for fetches
instead, which was not tried. The filter is made for 1.6 million keys of a shard, and past that it spares fewer searches.
