# What the fixes cost

Many of the fixes under [Bugs](bugs/README.md) add work to the common path: `ONCE` ids travel in streams, an entry's work is counted, a cold write fetches its key first,
logs and manifests have receipts and more fsyncs, and an eventual `SET` waits for its token. Each page gives its own cost. This one gives their sum on [`shop`](../internal/harness/bench/README.md).

`0b1e928`, before them, against `8f989e7`, in three alternating runs on a 32-core virtual machine that ran nothing else. Later fixes are not in it.

    scripts/benchmarks --rates 200000,400000 --seconds 15 load

Each cell has the three runs in order. Times are p99s, in milliseconds.

| ops/s | held | weak read | weak write | strong | ops per CPU-second | most MiB on a node |
| --- | --- | --- | --- | --- | --- | --- |
| 200,000, before | 3 of 3 | 3.1, 2.9, 3.3 | 8.3, 8.1, 9.4 | 101, 102, 103 | 16,301, 16,123, 16,059 | 1,118, 1,120, 1,120 |
| 200,000 | 3 of 3 | 2.5, 3.3, 3.4 | 7.4, 8.6, 9.9 | 102, 103, 104 | 15,395, 15,980, 15,208 | 1,119, 1,121, 1,118 |
| 400,000, before | 0 of 3 | 4.5, 4.2, 4.4 | 12.2, 11.3, 11.3 | 108, 107, 107 | 23,746, 24,455, 24,689 | 1,287, 1,281, 1,281 |
| 400,000 | 0 of 3 | 4.4, 4.9, 7.3 | 11.9, 13.1, 20.5 | 109, 111, 125 | 24,108, 24,289, 25,049 | 1,295, 1,297, 1,314 |

No request failed, no answer was wrong, and there was no election.

- **CPU.** At 200,000 the median is 4.5% fewer operations a CPU-second, and the ranges do not overlap. At 400,000 no difference shows.
- **Latency.** At 400,000 the median p99 of weak writes went from 11.3 to 13.1 ms. The host was uneven: the machine's processors waited 8, 9 and 32 s for it in the runs before,
  and 11, 19 and 101 s in those after. That may be all of the 20.5 ms, and three runs cannot tell the rest from it.
- **Memory.** About 15 MiB more at 400,000.
- **Catching up** after a ten-minute cut took 118 s both before and after, in one run each: see [A14](bugs/A14-slow-convergence.md).

**With the later fixes,** `0b1e928` against `ec4aadc`, run in the same way:

| ops/s | held | weak read | weak write | strong | ops per CPU-second | most MiB on a node |
| --- | --- | --- | --- | --- | --- | --- |
| 200,000, before | 3 of 3 | 3.2, 2.7, 2.5 | 8.6, 7.7, 7.5 | 102, 101, 100 | 16,386, 15,841, 16,251 | 1,116, 1,119, 1,121 |
| 200,000 | 3 of 3 | 2.9, 3.3, 2.4 | 8.0, 8.6, 7.0 | 102, 102, 100 | 15,335, 16,337, 15,459 | 1,120, 1,121, 1,120 |
| 400,000, before | 1 of 3 | 4.8, 3.8, 3.5 | 12.8, 10.8, 9.6 | 109, 107, 104 | 25,867, 24,721, 25,378 | 1,292, 1,283, 1,281 |
| 400,000 | 0 of 3 | 4.7, 5.2, 3.7 | 12.5, 13.5, 10.4 | 109, 110, 106 | 23,297, 25,591, 23,821 | 1,294, 1,293, 1,280 |

The medians are 4.9% and 6.1% fewer operations a CPU-second, though both pairs of ranges overlap. No request failed, and there was no election.

**With the fixes of the testers' finds too,** `0b1e928` against `756df66`:

| ops/s | held | weak read | weak write | strong | ops per CPU-second | most MiB on a node |
| --- | --- | --- | --- | --- | --- | --- |
| 200,000, before | 2 of 3 | 7.0, 2.7, 2.6 | 307, 7.6, 7.3 | 733, 102, 100 | 17,101, 16,758, 15,699 | 1,120, 1,118, 1,118 |
| 200,000 | 3 of 3 | 3.1, 3.2, 2.9 | 8.4, 8.4, 8.0 | 101, 102, 102 | 15,921, 16,157, 15,630 | 1,123, 1,122, 1,122 |
| 400,000, before | 0 of 3 | 4.2, 3.8, 4.0 | 11.1, 10.2, 11.5 | 108, 106, 107 | 23,770, 24,886, 24,009 | 1,284, 1,282, 1,293 |
| 400,000 | 0 of 3 | 4.8, 5.1, 4.8 | 12.6, 13.1, 12.5 | 110, 110, 109 | 23,559, 24,627, 24,877 | 1,287, 1,282, 1,283 |

The medians are 5.0% fewer and 2.6% more operations a CPU-second, and both pairs of ranges overlap. At 400,000 the p99 of weak writes went from 11.1 to 12.6 ms, and of weak reads from 4.0 to 4.8; those ranges do not overlap.
No request failed. The first run of the old code had 28 elections, on a host that kept its processors waiting; no other had any.

**With L18f, A28, L1n and the second testers' finds,** `0b1e928` against `ea037a6`:

| ops/s | held | weak read | weak write | strong | ops per CPU-second | most MiB on a node |
| --- | --- | --- | --- | --- | --- | --- |
| 200,000, before | 2 of 3 | 3.6, 2.6, 3.1 | 10.3, 7.3, 8.4 | 106, 101, 102 | 16,335, 16,646, 17,108 | 1,119, 1,120, 1,118 |
| 200,000 | 3 of 3 | 3.1, 2.7, 3.1 | 8.8, 7.8, 8.9 | 103, 102, 103 | 15,397, 15,267, 15,459 | 1,119, 1,121, 1,123 |
| 400,000, before | 1 of 3 | 5.1, 3.6, 4.0 | 14.0, 9.8, 10.4 | 112, 105, 106 | 25,358, 25,306, 26,055 | 1,284, 1,278, 1,289 |
| 400,000 | 0 of 3 | 5.9, 5.1, 4.3 | 16.1, 15.7, 12.9 | 118, 116, 110 | 24,082, 23,666, 23,260 | 1,282, 1,295, 1,293 |

The medians are 7.5% and 6.7% fewer operations a CPU-second, and now neither pair of ranges overlaps. At 400,000 the median p99 of weak writes went from 10.4 to 15.7 ms, and of strong requests from 106 to 116.
No request failed, and there was no election. Strong requests on keys that also take weaker writes with ids cost more than `shop` shows: see [C17](bugs/C17-receipts-filed-again.md).

**With L31, L32, A56 and the third testers' finds,** `0b1e928` against `6eb7776`:

| ops/s | held | weak read | weak write | strong | ops per CPU-second | most MiB on a node |
| --- | --- | --- | --- | --- | --- | --- |
| 200,000, before | 3 of 3 | 2.8, 2.4, 2.7 | 7.7, 7.2, 8.0 | 101, 101, 103 | 15,821, 16,650, 16,959 | 1,119, 1,118, 1,117 |
| 200,000 | 3 of 3 | 3.5, 2.1, 2.5 | 9.3, 6.9, 7.8 | 104, 101, 102 | 15,227, 15,225, 15,019 | 1,121, 1,120, 1,123 |
| 400,000, before | 1 of 3 | 4.9, 3.4, 4.0 | 14.4, 9.3, 10.9 | 115, 103, 106 | 24,738, 24,827, 25,698 | 1,297, 1,278, 1,284 |
| 400,000 | 0 of 3 | 5.1, 4.2, 4.7 | 13.6, 12.3, 13.6 | 113, 111, 115 | 23,839, 23,468, 23,528 | 1,295, 1,289, 1,299 |

The medians are 8.6% and 5.2% fewer operations a CPU-second, and neither pair of ranges overlaps. Three runs cannot tell that from the figures before.
At 400,000 the median p99 of weak writes went from 10.9 to 13.6 ms, and of strong requests from 106 to 113. No request failed, and there was no election.

**What this does not measure.**

- *An id on every write.* Of `shop`'s weaker writes only messages carry `ONCE`: 0.8 of the 9.1 in each hundred requests. Checkouts do too, but they are strong.
  The Go client gives every write an id, so its users send about eleven times as many through the streams. [L18](bugs/L18-ids-lost-with-a-shard.md) has the bytes for each.
- *Cold writes.* This data fits in the cache. With `--flags="--listing-bytes 4096"` it does not, and we tried that at 200,000 ops/s for 10 s, against `f45daeb`, on a busy host.
  The weak write p99 was 23 and 42 ms before, and 31, 18 and 36 after; operations a CPU-second were 13,169 and 13,863 before, and 12,999, 12,093 and 13,152 after. No request failed.
  Take it as rough: our time limit ended every run before it had shut down, and one of the old code before it reported. In all six, `status` found the cluster unhealthy once; we did not look into why.
- *Eventual writes that wait.* `shop`'s only eventual write is `INCR`, which does not.

## Version 5: leases, transactions and the wait for lost disks

`tidemark bench --rate 200000 --duration 20s` on `tidemark dev`, against `18d0064d`, in alternating runs on 32 quiet cores (AMD EPYC). No request failed, and no answer was wrong.

| commit | held | causal write p99, ms | ops per CPU-second |
| --- | --- | --- | --- |
| `18d0064d` | 3 of 3 | 9.6, 9.3, 7.8 | 15,277, 15,020, 15,410 |
| `4e31c7a2` | **2 of 3** | **251.9**, 8.7, 7.7 | 15,073, 15,239, 15,212 |
| `18d0064d` | 6 of 6 | 7.6, 6.7, 6.9, 7.2, 6.9, 7.4 | 15,783, 16,063, 15,663, 15,563, 15,761, 15,693 |
| `bfb7f2fe` | 6 of 6 | 6.9, 6.7, 6.9, 8.1, 8.5, 6.6 | 16,053, 15,924, 15,707, 14,976, 15,076, 15,980 |

The medians differ by under 1% in CPU. In the one bad run, writes stalled for about 0.4 s, while reads mostly went on.
Its logs were not kept, so the cause is unknown. The suspects were the new compaction of garbage and the disk. The six later runs looked for such a compaction in the logs, and neither that nor the stall came again.
The p99 of strong writes is about 2 ms higher, at 119 against 116.5, which was not traced. The changes were not timed one by one.

`INFO` and `DBSIZE` count keys by a scan of the region. A monitor can keep each node scanning for a fiftieth of the time, which will not do for terabytes. The store should keep a count.
