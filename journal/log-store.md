# A store made for logs

**Problem.** In a profile at 200,000 ops/s the log's write and sync took 4.0 µs an operation, and its memtable 1.5. Most entries
outlived the memtable and were written twice, on the disk that every commit waits for. Pebble also takes damage near the end of its
log for a torn write, so each commit wrote a sync record too. [An earlier page](write-tail.md) judged a log of our own not worth it.

**Libraries.** Each made 1,500 durable commits of six entries, 8 KB in all, in three rounds. The machine was crowded, so only the ratios count.

| | CPU a commit, µs | p50, µs |
| --- | --- | --- |
| Pebble, without our sync records | 455 to 836 | 943 to 2,919 |
| `tidwall/wal` | 529 to 906 | 899 to 2,327 |
| `hashicorp/raft-wal` (two rounds) | 408 to 545 | 952 to 1,224 |
| Pebble's `record`, into a file written before | 183 to 215 | 378 to 460 |
| a direct write into such a file, then `fdatasync` | 236 to 313 | 398 to 588 |
| one direct, synchronous write | 190 to 254 | 406 to 437 |
| one buffered, synchronous write | 195 to 282 | 332 to 575 |

The gain is from overwriting, and not from `O_DIRECT`, as we had guessed. Both log libraries cost twice as much, and hold one log each, so a node's
groups could not share a sync without an index of our own on top. `record` measures as well, but it is only framing. It packs commits into shared sectors,
and cannot tell a harmed last record from a torn one. Recycling, the index and reclaiming would still be ours. Direct writes were kept since they take no memory for data that is seldom read.

**Damage or a torn end.** The options were:

- A second record of how far the log goes, as before. Unsynced, it misses the last seconds before a loss of power. Synced, it doubles the syncs.
- Evidence in the sectors, which we chose. Each has a checksum and a stamp, and a new file is filled with stamped sectors, not zeros. A write that
  was cut short leaves a sector with an older stamp. A flipped bit, zeros or garbage do not. It costs 4% of the bytes and no write.

A disk that garbles every unfinished sector of a write as the power fails is therefore taken for damaged. That costs a refill, where the other mistake would cost a write.
A commit is padded to 4 KiB, so a light load writes mostly padding.

**The manifest** is written in the background, two segments ahead. Headers and seals inside the segments were considered: they put two more syncs on the path of a commit
at each new segment, and a torn header can leave one number on two files.

**Space.** A lagging log may keep 128 MiB for minutes, spread thinly over every segment. The prototype moved rows only from a nearly empty oldest segment, so one such log held
the whole ring. Rows are now moved whenever garbage exceeds the live rows by 64 MiB. They are read on another goroutine, and the commit drops any that has changed since.
Segments grow from 1 to 16 MiB with the store, so a test cluster or a small disk does not begin by writing the prototype's 224 MiB a node.

**Conversion** is at a start, once the floor is version 3. To convert while serving would need a store that changes beneath its readers, for a gain that one rolling restart gives.

**What it gains by itself.** `bench --items 100000 --users 100000 --duration 12s` on nine nodes and 32 cores, `4912f30` against `14a20aa`, in three alternating runs.
The first pair met a busy host. No answer was wrong.

| | causal write p50, ms | p99 | ops per CPU-second | a node's MiB |
| --- | --- | --- | --- | --- |
| 400,000, Pebble | 8.8, 6.1, 5.9 | 32.1, 16.5, 15.4 | 24,000 to 25,500 | 907 to 919 |
| 400,000, segments | 5.6, 4.8, 4.5 | 18.4, 15.8, 14.5 | 26,800 to 28,200 | 785 to 810 |
| 800,000, Pebble | 127, 24, 25 | 487, 111, 94 | 43,300 to 44,000 | 1,106 to 1,137 |
| 800,000, segments | 40, 17, 17 | 170, 101, 82 | 44,400 to 45,100 | 969 to 992 |

The median falls by a quarter, but the p99 hardly moves. At 800,000 much of that is [checkpoints](checkpoints.md).

With one log that kept 600,000 entries (103 MiB) while 1.5 GB of another's passed, the store peaked at 326 MiB and its index at 48.
It then opened in 1.9 s on a crowded machine, since opening reads every segment.
