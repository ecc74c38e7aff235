# Sorted runs for a table's keys

## The problem

At twenty times its caches, a node on three cores failed at 22,000 requests a second. In a scale model of 1.5 TB, Pebble wrote 20 bytes
for each that was added, and a fetch cost 113 µs, of which the system's read was about a tenth. Tuning bought cheaper fetches or fewer
writes, but not both. A prototype of sorted runs wrote 7.6 and fetched in about 22 µs, but had no recovery, views, scans or full disks.

## The design

[docs/storage.md](../docs/storage.md) has the format. These were the choices.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where is the list of files? | In Pebble, in the checkpoint's own batch. | A manifest of our own needs a second commit, and rules for when the two disagree. |
| What does a reader see? | A version: the tables and a Pebble snapshot, taken together between two of Pebble's commits. | Reading Pebble live would show a checkpoint's mark before its keys. |
| How is a span deleted? | The catalog drops the files, or narrows their bounds. | Range tombstones would burden every search, and the core only ever deletes whole tables. |
| How does a 50 GB base merge? | In steps. Each moves a prefix of the inputs to the output, and is a state like any other. | One long merge needs twice the room, is lost at a restart, and holds up the tiers. |
| How does a folder convert? | Writes go to runs at once, and Pebble counts as the oldest run until one sweep has passed. | Switching table by table needs a list of Pebble's tables, and a way to catch the writes made during each copy. |
| How much is garbage? | 64 sampled rows are looked up in the newer runs. | The size of the upper runs misses deletions, where a small row replaces a large one. |

## Pebble's own `sstable` lost

Both wrote and read the same 126 MB of the shop's rows, twice each, on a crowded Xeon. The files of `sstable` went through the kernel's cache.

| | CPU ms a MB, writing | reading | reads of the file for a search |
| --- | --- | --- | --- |
| `sstable`, blocks of rows | 4.4 to 4.6 | 0.9 to 1.0 | 3 |
| `sstable`, columnar | 5.9 to 6.0 | 0.9 to 1.0 | 3 |
| ours | 2.3 to 2.5 | 0.7 to 0.8 | 1 |

The last column decided it. A reader's cache is set through a type that is internal to Pebble, so from outside each search reads the index again.
We do use Pebble's Bloom filter and file system, S2, XXH64 and CRC-32C.

## What it gained

**The scale model** is one table of a 1.5 TB node, with the table and its checkpoints both divided by 66. It runs from one merge of the base to the end
of the next, on the crowded Xeon's real disk: `go test ./internal/storage/disk/runs -run none -bench ScaleModel -benchtime 1x`.
Pebble's row is from the earlier model, which kept its files in memory and so paid for no system calls when writing.

| | written for each | CPU ms a MB | most space | memory | reads a fetch | CPU µs a fetch |
| --- | --- | --- | --- | --- | --- | --- |
| Pebble, tuned for reads; for writes | 20.4; 12.1 | 152; 121 | 1.13; 1.31 | 2% | 1.25; 1.7 | 58; 82 |
| runs, with a second search for the elements | 7.4 | 49 | 1.25 | 0.59% | 1.27 | 26 |
| **runs, with one pass** | 7.4 | 51 | 1.25 | 0.59% | 1.16 | 28 |
| the same, merging 16 at once | 6.6 | 64 | 1.25 | 0.60% | 1.19 | 37 |

Each row is one run. The single pass saved reads, but no CPU that this machine's noise would show. The last run took over twice as long on a busier
machine, so only its counts compare. Eight stays, since a scan opens every run.

**A real node** had three cores of a quiet EPYC, 2.7 GB of data, and 48 MiB for keys (`test/large serve --items 1500000 --cache-mib 48 --page-mib 32`).
Both stores read directly and asynchronously. They alternated for three runs of 20 s, after 80 s of light load in which Pebble came down to 3 sublevels.

| at 22,000 requests a second | cores | causal read p99, ms | causal write p99 | MiB/s written | held |
| --- | --- | --- | --- | --- | --- |
| Pebble | 2.51, 2.67, 2.75 | 12, 19, 31 | 18, 27, 50 | 15.5 to 18.4 | 0 of 3 |
| runs | 1.99, 2.05, 2.02 | 5.6, 6.0, 6.0 | 8.9, 10.1, 9.1 | 23 to 27 | 1 of 3 |

No request failed, and no answer was wrong. Runs wrote more here. Each trial began with a restart, and Pebble puts off its compactions until it has been
searched for 30 s. Once it was compacting, at 6,000 a second, it wrote 15.7 MiB/s against 4.3. The aim was 1.6 cores for ten minutes, and that is **missed**.

**At 44,000** one run on that data had 64 failures and a read p99 of 189 ms. A later one, with the single pass, on 1.7 GB and 32 MiB, had none, with p99s
of 36 and 137 ms on 2.54 cores. Fetches took 35% of the CPU there, and over a third of that was the system's read. The one lane took 34%, which is nearly a
whole core. We guessed that a second lane would help. It did not: 2.87 cores, and 103 and 205 ms. Merges took 3%, so they are no longer what to work on.

**`shop` in memory,** on nine nodes at 400,000 a second, in three alternating runs of 20 s straight after the load, on the EPYC:

| | requests per CPU-second | causal write p99, ms | GiB written, with the load |
| --- | --- | --- | --- |
| Pebble | 27,260, 28,304, 27,774 | 14.0, 10.6, 11.9 | 13.2 to 13.3 |
| runs | 27,421, 27,542, 27,560 | 14.3, 13.6, 14.1 | 15.5 to 15.7 |

So CPU was level, but the write tail was about 2 ms worse. The extra writing matched one rule, by which a table whose upper runs were twice its base
was merged at once. That frees nothing after a load, so now only measured garbage hurries a merge. That change has not been timed.

**The store alone** grew to 4.4 GB at about 100 MB/s on four crowded cores (`test/large grow --gigabytes 4 --steady 40s`). Merges fell behind meanwhile, to ten
overdue runs. We suspect that each of their reads waited for a busy core, but did not look. They then caught up within 20 s, beside 50,000 writes and 3,000 checked
reads a second, on under one core.

**Other reads** of the same 400 MB, with 16 MiB of cache and 20 checkpoints on top that Pebble had not compacted (`-bench BesidePebble`, one run, the Xeon):

| CPU µs | whole table | 8,000 rows | 100 rows | an absent key | a member of a wide set | 20 members backwards |
| --- | --- | --- | --- | --- | --- | --- |
| Pebble | 1,737,000 | 12,600 | 1,140 | 133 | 96 | 77 |
| runs | 476,000 | 4,070 | 576 | 2.6 | 48 | 86 |

**42 GB on one node** (`scripts/benchmarks full-disk`, one run on the EPYC). Three nodes on one disk could each have held only 18 GB, so the other two were in memory-backed files.
We aimed at 50 GB, and had put an item at 5,100 bytes where it takes 4,350. Loading took 436 s. The node then restarted on three cores, with 2.3 GiB for keys.

| a minute at | causal read p50/p99, ms | write | cores | overdue runs | MiB/s read; written | failed or wrong |
| --- | --- | --- | --- | --- | --- | --- |
| 11,000 a second, just after the restart | 1.8/11.4 | 3.2/18.0 | 1.91 | 3 to 17 | 87; 56 | 0 |
| then 22,000 | 1.9/8.3 | 3.5/13.8 | 1.95 | 6 to 3 | 84; 56 | 0 |

Neither held the limit of 10 ms. The first minute cost as much as the second, probably for warming the cache and for the merges that the load had left. Ten minutes were not tried.

## What the tests found

Of 14 faults that were put in on purpose, the tests caught 13. The survivor, a conversion that ignores a span deleted during its step, now has a script.
Reading the callers found two costs that no test showed. A scan of keys sought past every cart, which is a search of every run. And a backup's view
kept the files of all tables, so that merges would have doubled the store. Views now keep only their own shard's.

## What is left

- Backups still read rows. A file has no table prefix and carries its own summary, so it could be copied as it is.
- A damaged table costs a restart of the process, since a read has no way to fail.
- Indexes and filters are on Go's heap, and no store of over 42 GB has been run.

## What a tester found

A model that did not write the store tried it for 39 minutes on real processes: an upgrade and a rollback, conversion through 47 kills, damaged and missing files, and full disks.
It read back 628,000 acknowledged writes, and found none lost or wrong. It could not lose unsynced writes, which only the package's own tests do. It found two small faults, which are mended:

- A node that loses all of its run files at once uses five of its eight `damaged-N` folders, and a node stops at eight. A store in which most tables lack files now goes whole, at once.
- Each damaged table also leaves a `struck-N` folder, and a line in the log that wrongly suggests a strike. That was worse than a name: the folder links every file of the node,
  and so keeps its room and stops an erasure. A member's history is in the state that it has lost, so every founding seemed to have gone on without it. It now holds its log against
  a voter's, as after a power cut, and sets nothing aside if that has all of it.
  A node still makes one if its region loses power just after the damage, probably because no peer then votes. That costs only room.

Merges now share the ceiling of Pebble's compactions, which falls while the log's commits are late. We have no figure for what that gains.

With the shop in memory at 400,000 a second, three alternating runs on the EPYC gave write p99s of 15, 136 and 9.9 ms with runs, and 30, 162 and 10.7 without, at the same CPU.
The host was busy in the first two pairs, and the stall in the second was not traced.
