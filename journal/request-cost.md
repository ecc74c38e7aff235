# What one request costs

**Problem.** At 700,000 requests a second, applying the logs took 28% of all the servers' CPU and two thirds of each lane. Every write is
applied on nine replicas. To show one that came from another region took 4.9 µs, where a few trips to memory should do.
No function but `memmove` had over 4% of the profile.

**Method.** `go test ./internal/core/regional -run '^$' -bench Shop -benchtime 4000x` plays the shop on one node of each region, in rounds of
48 writes over six shards, with fresh keys and a Zipf skew. It gave 4.2 to 4.7 µs for that same write. The machine was a crowded 32-core
Xeon, on which one program varies by a fifth from minute to minute. So the old and new programs always ran at the same time, and each row below is one such pair.
The profiles are of nine real nodes on that machine when it was quiet, from `perf` with the kernel.

## The changes

Each cell is nanoseconds on one replica, before and after. "Saved" is sorting a checkpoint, for each write.

| change | local write | remote write | read | saved |
| --- | --- | --- | --- | --- |
| 1. One search of the cache and one encoding for a write. No rule of expiry for a key that never had a deadline. Cells and vectors by pointer. A reader of bytes that stores no pointer. | 5,678 to 4,828 | 4,669 to 3,596 | 1,787 to 1,572 | the same |
| 2. Splicing, no table of hot rows, and a thread's reply built as it is scanned | 4,828 to 4,086 | 3,596 to 2,453 | 1,572 to 1,397 | 534 to **702** |
| 3. An entry's size in the index, so that all its lines are fetched at once. Scans that allocate nothing. Replaced rows marked in the sort. | 4,064 to 3,975 | 2,425 to 2,379 | 1,366 to 1,175 | 742 to 582 |
| 4. Untouched elements copied together, values read from their rows, and a sort that loads seven bytes at once | 4,806 to 4,653 | 2,913 to 2,831 | 1,341 to 1,257 | 980 to 638 |
| 4, with hashes of 400 fields | 11,542 to 9,057 | 9,739 to 7,117 | 8,523 to 5,977 | 744 to 558 |
| 5. No pass over a small collection's elements to find none to shed, with hashes of 400 fields | 10,090 to 9,324 | 8,007 to 7,342 | the same | |

The parts of one row were not timed apart.

**Splicing.** Two thirds of the shop's writes are a `SET` of a plain value or an `INCR`, and six replicas of nine only merge those. The merge
is then the held bytes with one stretch replaced (`cell.Splice`, `Table.Splice`), which takes about 0.8 µs against 3. It is a second way to do what
`Cell.Merge` does, so it declines whatever it is not sure of. Two seeded tests hold it to the general way: one on cells, and one on whole
checkpoints and on the effort that an entry counts. A splice for elements would have had to repeat the head's counts, the digest and a thread's trails, and was not built.

**The hash of the cache's index** is now `hash/maphash`. [It was once rejected](hashes.md) because a simulation could not seed it. That matters
for filters, whose mistakes cause reads. Nobody can tell where the index keeps an entry.

**Nothing else changed.** Changes 1 to 3 gave the simulator's digest for 60 seeds as before. That check caught one slip. A note of the first hidden write
spared each local write a search of two queues, but those searches were what kept a long backlog's chunk in memory. The note now counts only for recent chunks.
Change 4 makes a cached element two bytes larger, which moves evictions. With that given to both sides, 16 digests were equal.

## On nine nodes

Microseconds a request over all nine, from one profile each of `bench --rate 700000 --items 100000 --users 100000` for 4 s. The second
also has other changes of the same day, among them one leader for a region, and one reading of the clock for a pipeline's reads.

| | before | after |
| --- | ---: | ---: |
| showing other regions' writes | 3.02 | 1.67 |
| applying the regional log's commands | 2.38 | 1.67 |
| applying the strong log's | 0.85 | 0.54 |
| the rest of applying: answering, and readying keys | 0.41 | 0.58 |
| **all of applying** | **6.66** | **4.46** |
| reading the cache | 2.88 | 2.11 |
| starting requests in the lane | 0.79 | 0.81 |
| looking ahead, the sweep, and listing receipts | 0.81 | 0.44 |
| writing checkpoints, outside the lane | 1.79 | **2.03** |
| **together** | **12.9** | **9.9** |

That is a quarter less, and the aim was a third to a half. With changes 1 to 3 alone, a causal write's median at that rate fell from 20 ms to 7.3, and its p99 from 62 to 29.

| mix, one run of 6 or 7 s each | write p99 before | after |
| --- | ---: | ---: |
| 120,000 a second with `--items 20000 --users 10000 --listing-bytes 4096,32768 --cart-lines 40 --thread-entries 50 --message-bytes 300,2048 --mix cart-clear=0` | 22 ms | 7.2 ms |
| 200,000 with `--items 50000 --users 50000 --once --mix listing=20,view=16,cart-change=7,edit=6` | 31 ms | **664 ms** |

The second had 16 to 28 ms for four seconds. Then the logs' commits and the checkpoints slowed on all nine nodes at once, with the lanes half idle, and 0.9% of requests
were refused. An earlier run did the same. That looks like the one shared disk running out of its burst, but it was not proved. **This mix does not hold at 200,000.**

The same two mixes then ran for 10 s on the EPYC machine, alternating three times with 29dfb6d9. Its host withheld about twelve processors throughout,
so nothing held and the figures only compare the two. No answer was wrong. Two of the old program's runs of the large mix were cut off by a time limit.

| | write p99 before, ms | after | written to the disk |
| --- | --- | --- | --- |
| ids | 1,253; 330; 762 | 204; 168; 138 | 3.2 to 3.5 GiB a run by either, or about 250 MiB a second |
| large | 94 | 98; 67; 59 | 1.4 GiB |

## What stands in the way

- **The profile is flatter than before.** Reading a number is 1.1% of all CPU within applying, and nothing else but `memmove` passes 0.7%.
- **A write to a collection** takes about 4 µs on each replica, and is now over half of showing other regions' writes. A value with a deadline is not spliced either.
- **Checkpoints** are 9% of all CPU, and over half of that is the store's encoding and compression.
- **A read** waits for memory twice. To overlap those waits, the server would have to parse a whole pipeline before it answers any of it.
- **Ids** are rows in key order, so each checkpoint's overlap all the others'. At 60,000 a second they come to 5 MB a second on each node, before compaction.
- **A hash of over 1,024 fields** is not cached whole, so reading all of it goes to the store. That was the worst traffic that was tried, after the ids.

## Writes with ids

A write with a `ONCE` id was looked for under three names in two generations, up to three times, in a filter that had all three regions' ids.
That filter stopped growing at 1.6 million. At 60,000 writes a second a shard gets 12 million in a window, and a third of new ids would
then have waited for the disk, with their whole log behind them. That is by arithmetic: no run was long enough.

| change | gain |
| --- | --- |
| A generation knows which kinds of name it has | one search in place of three |
| The region's own ids have a filter of their own, which grows, and starts at the last generation's size | under one wrong claim in 2,000 at 5.4 million ids, for 3 bytes each |
| Other regions' ids are added 64 at a time | their trips to memory overlap |
| Two bits for each key that has an id | A strong request for any other key no longer opens a snapshot of the store. With 15% strong requests that was 3.6% of all CPU. |

## What failed

- **A profile-guided build** gave 4,279, 2,722 and 1,254 ns against 4,234, 2,537 and 1,243, with the benchmark's own profile. The time is not in calls.
- **A wrong guess: that the data's size made the misses.** With 50 keys a write cost as much as with 120,000. The misses are on the buffers that are
  appended to, and on code, and many stalls are copies of a vector or a cell that was just written a word at a time.
- **The table of hot rows**, which [kept a hot row once in a checkpoint](checkpoints.md), took an eighth of a write's time in the lane, to save
  about 170 ns of sorting in the background. It is gone. The bound on memory is the same, since overwritten rows already counted.
- **Readying a local write's key just before it is applied,** and not as it enters the log, saved 0.75% of all CPU and cost 0.68%.
  It stays because the write need no longer be decoded twice, but it is no gain by itself.
- **Rejected by reasoning:** taking changed rows from the cache when a checkpoint begins. It saves a copy at each write, but would stall the lane for several milliseconds.

The mix with ids was later run on a quiet EPYC, three times each way, for 14 s at 200,000. The write p99 was 20, 17 and 17 ms, against 88, 45 and 44 for 18d0064d, and nothing was refused.
So the stall above did not repeat.
