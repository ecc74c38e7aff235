# Twenty times as much data as memory

**Problem.** With data 14 times its caches, a node at 11,000 ops/s had a p99 of about 20 ms. On a disk that takes half a
millisecond a third of its requests failed, while the disk was 94% idle: the node blocked its own threads.

`test/large` makes the figures below. All are **single runs**, and those of serving lasted only 20 s, on a 32-core virtual
machine whose host was busy, beside a second cluster on the same disk. Trust the collapses and the counts, not the tails.

## Serving

Two million items, 64 MiB for keys, 64 for blocks and 48 of page cache, on three cores. The versions took turns on one
folder, in this order. The slow disk adds 500 µs to every block that a search reads, even from the page cache.

| | ops/s | read p50 / p99, ms | write | failed | reads by the core, a second |
| --- | ---: | --- | --- | ---: | ---: |
| new, straight after loading, from 32 sublevels to 4 | 11,000 | 2.2 / 15 | 3.3 / 20 | 0 | 5 |
| old, on the store that this left, and with 160 MiB for blocks | 11,000 | 3.6 / 12 | 3.8 / 12 | 0 | |
| new, slow disk | 11,000 | 5.3 / 16 | 4.4 / 16 | 0 | 31 |
| that, without threads for the readers | 11,000 | 2,130 / 2,900 | 1,253 / 2,671 | 67% | 850 |
| that, with threads, but entries do not wait for keys | 11,000 | 1,507 / 2,802 | 746 / 1,589 | 68% | |
| new, in the other cluster, straight after loading, for 210 s | 22,000 | 30 / 2,228 | 81 / 1,958 | 11% | |

So the slow disk no longer brings a node down, and it takes both changes. No run kept to 10 ms, and none shows a gain on
the fast disk. At 22,000 the three cores were full: compactions had 28% of the profile, reads of files 12% and the core 15%.

- **Threads.** A goroutine in a read of a file keeps its place among `GOMAXPROCS`. A trial gave the place up through two
  of the runtime's private functions. We add a place for each reader instead, while the store is searched. Asynchronous
  reads were not built: containers often forbid `io_uring`, and Linux's older kind bypasses the page cache.
- **Entries wait for their keys.** This had [twice shown no gain](census.md), perhaps because the readers lacked threads.
  It now also starts the fetches that are missing, which covers collection, a drain and a replay. A member that is far
  behind sends for many entries' keys at once. Waiting for each in turn is our guess at why it did harm after a restart.
  The price is that an entry which reveals many cold keys delays its own shard's writes.
- **Warming** reads in the background. Past the cache's size it reads on only while searches are for absent keys.
- **A collection's rows stay together.** Pebble took them for old versions, and moved their values to the file's end. In
  the store's test, four rows cost 2.1 reads before and 1.0 now. An earlier trial brought a cart from 1.8 reads to 1.1, and a thread from 3.5 to 1.2, with full compaction.
- Lasting readers, and compacting at three sublevels while the store is searched, were not measured by themselves.

## Growing a store

Ids are scattered, so every checkpoint overlaps its whole shard. The first two runs had six cores and a disk of a crowded
machine, where a write took about 3 ms.

| | reached | what happened |
| --- | --- | --- |
| transfers of 64 KiB | 19 GB | Four compactions wrote about 25 MB/s together. They now use 1 MiB when they are behind. |
| 1 MiB | 50 GB, at 210,000 writes/s | They wrote 60 to 110 MB/s, and **did not keep up**: 177 sublevels, and 191 after two minutes at 50,000 writes/s. Then the disk ran short. |

We had assumed that Pebble stops writes at 96 sublevels. It does not stop ingested tables, so the node now refuses writes
at 128. The third run had the 32 cores, and held its growth to 48 sublevels. Each column is 20 s.

| GB | 4.5 | 8.5 | 12 | 14 | 17 | 19 | 21 | 22 | 25 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| thousand writes/s | 885 | 732 | 751 | 280 | 512 | 450 | 490 | 89 | 666 |
| bytes written for each | 1.7 | 2.9 | 2.2 | 7.3 | 4.3 | 3.8 | 5.1 | 12.5 | 3.8 |

Then, at 50,000 writes and up to 5,000 checked reads a second, the sublevels went 39, 26, 21, 12, 8, 9, and the bytes written
for each 24, 40, 31, 22, 10, 4. That is too short to have settled. At 1.5 TB we expect 20 to 30, which is within the
490 MB/s seen here, so there is still one store, with up to eight compactions and files of up to 64 MiB.

## Refills, moves and loading

Several tables are now written at once. A download slows down while the logs' writes at either end take 2 ms longer than
at their best. With a floor of 16 MiB/s for each shard, six shards of 981 MiB came in 11.9 s, or 82 MiB/s, with no client to
give way to. That is about the floor, and the receiver used under two cores, so the machine's noise probably held it there.
The floors are now 64 MiB/s for a refill and 32, the old cap, for a move.

Loading 14 million writes went at 95,000 a second, falling from 154,000 to 55,000, with two clusters loading at once.
The loader has a fixed number of writes in flight for each kind of key, and the kinds end at different times, which may
be part of the fall.

In the simulator, with a cache of 1 MiB, collecting from 1,000 carts of 1,500 bytes cost the core 512 reads without the look
ahead, and at most 20 with it. With carts of 4,000 bytes it still made 59. Probably unsaved keys then fill the cache, and
fetched ones are evicted before they are used. We did not confirm that.

## Ids, large collections and pipelines

| 20 requests in the simulator | reads by the cores, before | now |
| --- | ---: | --- |
| pairs of a causal and a strong repeat under `ONCE` | 240 | at most 2 |
| `HGET` of a cart of 1,500 fields | 19 | at most 2, as for ranges, `HGETALL`, `HINCRBY`, `ZINCRBY` and `XTRIM` |

Only a command knows which rows it needs. So it is tried on a record that notes its misses, those are fetched, and it is
tried again (`table/excerpt.go`). We considered evaluating the read outside the core, on a frozen view. That copies a busy
key's unsaved rows for each read, and does nothing for writes. Writes look ahead only once the table has outgrown the
cache, so that data in memory pays nothing for it.

Bare commands run in turn, so a pipeline waited for each cold key. Once one has waited, the next 64 keys are now sent
for, if this node holds them. One Python client with pipelines of 100 `GET`s on the slow disk went from 385, 1,059 and
1,059 a second to 2,336, 4,342 and 4,433, on the crowded machine.

**The core still reads** large collections for strong requests, for `DEL`, for writes that are priced at over 1 ms, and
when a lane's excerpts would pass a sixteenth of its cache (4 to 64 MiB). It also reads for a repair's copy of a table.

## On a machine that ran nothing else

These are at `fdd15752`, on 32 cores and one disk for all nodes. Each line of serving is one run of 25 s, in this order.

| ops/s | read p50 / p99, ms | write | failed | cores | sublevels | reads by the core, a second |
| --- | --- | --- | ---: | ---: | --- | ---: |
| 11,000, straight after loading | 3.7 / 51 | 4.4 / 135 | 0 | 2.7 | 30 to 5 | 5 |
| 22,000 | 168 / 426 | 251 / 926 | 29,749 | 2.9 | 7 to 5 | 215 |
| 22,000 | 26 / 112 | 47 / 245 | 0 | 2.9 | 7 to 6 | 77 |
| 11,000, slow disk | 2.7 / 7.9 | 2.6 / 8.8 | 0 | 2.4 | 4 to 3 | 26 |

At 22,000 there is a fetch for each request. Those take 55% of the CPU, or about 70 µs each, of which the system's reads
are under a third. Compactions take 10%. The store's files came to 6.8 to 8.7 GiB where we expected 3.4; we do not know why.

Loading went at 194,000 writes a second with three nodes (240, 213, 195 and 130 thousand by quarter), and at 95,000 to
125,000 in four runs with nine or twelve. It always fell at the end. A refill of 988 MiB went at 255, 282 and 272 MiB/s,
the node's start included. Beside 100,000 requests a second it went at 60, with 76,329 failures, and then at 171, with
none and a write p99 of 83 ms. We did not run that load without a refill, so the refill's share of the harm is unknown.

**A move was the largest gap,** at 24 MiB/s. With no client, 30% of its pages still saw a late trip: the mean round trip
was 3 ms, and the logs' delay 0.02. Probably the answer waits behind a page. The pace could bear only 12%, and so stayed at
its floor. The commit "Try three paces of a download" gave these, for six shards of 620 MiB together:

| pace after a page on time; a late one | MiB/s with no load | beside 30,000 requests a second | write p99 then, ms |
| --- | --- | --- | --- |
| ×1.03; ×0.8, as before | 25 | 24 | 13 |
| ×1.1; ×0.9, chosen | 55, 48, 45 | 34 | 26 |
| always 512 MiB/s | 54 | 55 | 13 |

The chosen one gives way once half of the trips are late. We take its worse p99 for noise, since a faster copy did no
harm, but each is a single run. Refills in that trial went at 82 to 237 MiB/s, on a host too busy to tell the paces apart.

**Left open.** One download stops at about 100 MiB/s, or 10 ms a page. It has one page in flight and one reader at the
source, and each move adds 0.7 s. Also ten-minute runs, the CPU of a fetch, and what all this costs data that fits in memory.
