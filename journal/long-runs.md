# Why a long run misses where a short one holds

**Problem.** With [a second lane](one-leader.md#a-second-lane), nine nodes held 400,000 requests a second in runs of 10 s. In a run of 13 minutes they held in no window,
and the quiet windows had a write p99 of about 15 ms. We did not know whether the cause was the disk, the collector, or the second lane itself.

## What we measured

A script sampled all nodes and the machine every 20 s, and counters said what each byte on the disk was for. [The patch](long-runs.patch), against d8a6542e, has both.
These are one run each of 3bdac738 at 400,000 on the EPYC. The host took 0 to 2 cores in the first, and 0 to 1 in the second.

| the nodes' folders are | seconds | windows that held | a window's median write p99, ms | a commit's mean, ms |
| --- | ---: | --- | ---: | ---: |
| on the one disk | 320 | 6 of 32 | 12.5 | 0.7 to 0.9, and 1.3 while the host was busy |
| in memory, so that a sync is free | 200 | 20 of 20 | 7.8 | 0.05 |

**So the lanes keep up, and the miss is the disk that nine nodes share.** The second row is only a control. It is no result, since it keeps no promise about power cuts.
On the disk, the tail followed the bytes that were written:

| MiB written a second, in a quiet 20 s | the median second's write p99, ms |
| --- | --- |
| 168 to 191 | 8.9 to 9.5 |
| 196 to 217 | 9.8 to 11.5 |
| 228 to 239 | 11.2 to 12.2 |

| what one node wrote | MB a second |
| --- | --- |
| the logs: 7 regional, 2 strong and 2 of padding | 11 |
| checkpoints | 4 |
| merges of sorted runs | 1 to 8 |
| Pebble's flushes | 0.5 |
| Pebble's compactions | 2 to 7, and rising |

A run of 10 s is over before the first merge or compaction, which is why it does better.

After about 290 s a second cause began. `tidemark dev` gave each node 1,120 MiB for keys, however large the machine was, and the shop's holds and messages had filled that.
Logs then began to wait for keys from the same disk. The last 20 s had a p99 of 16 ms, but the host was busy then too.

## What we changed

| change | what it gained by itself |
| --- | --- |
| Pebble rewrote ten times what it was given, because [every checkpoint's table overlapped the others](heal.md). It was found through the slow heal. | Compactions fell to between 0.5 and 2 MB a second on each node. |
| A local cluster's nodes get the cache that they would have on their share of half the machine's memory, if that is more. On 128 GiB it is 2.4 GiB each. | No node read from the disk in 340 s. A cache takes memory only as it fills, so a short run uses no more. A long one does. |

The second only moves the point at which a local cluster's data outgrows memory. A real machine's cache already followed its memory.

**Their effect on the tail was not measured apart.** In the two runs that had them, the host took up to 9 cores, and the p99 followed that and nothing else.
[Performance](../docs/performance.md) has the long run of the final code.

## What did not help

Both are in the patch, and both were tried on that busy host. So they are not ruled out, but nothing showed that would pay for them.

| tried | result |
| --- | --- |
| A least pace of 3 MiB a second for merges, in place of 12, to spread them out | The most that the disk wrote in 20 s fell only from 232 MiB a second to 210. |
| 512 MiB more heap, switched every 20 s | Collections were a quarter as frequent. Windows in which the host took as much had about the same p99. |

The second trial taught us something else. Each time it lowered Go's memory limit in one step, one second had a p99 of 250 to 900 ms, and requests failed.
That is the reason why a node lowers its limit by only 4 MiB at a time.

## What is left

A node must write about 15 MB a second for its logs and checkpoints at this rate, and nine of them share one disk. The next gains would be a smaller log entry,
which now takes 175 bytes for the average write, and rarer checkpoints of hot keys. The first changes a format. With a disk for each node, as a real cluster has, the question does not arise.

The second lane stays. With free syncs it held every window, and one lane had missed even in runs of 10 s.

[A later page](bytes-on-the-disk.md) counts these bytes again, and cuts them.

## Version 6 against version 5

36e9715b alternated with version 6 on a quiet 32-core machine (EPYC), and both got version 6's script and generator. Rows are in the order of the runs. Times are in ms, as p50 / p99 / p99.9.
Steal is the cores that the host took over a whole run, and late is the p99 of the generator's own delay. No request failed in the short runs, and no answer was wrong.

### Short runs

`scripts/benchmarks --rates 400000,600000 --seconds 10 load large-values`, without the step of 80,000 in `large-values`. Each three rows are one run.

| commit | steal | load | weaker read | weaker write | strong p99 | late | requests per CPU-second | held |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 36e9715b | 0.67 | 400,000 | 1.0 / 4.7 / 8.4 | 5.8 / 14.8 / 20.0 | 133 | 2.4 | 22,830 | no |
| 36e9715b | 0.67 | 600,000 | 1.2 / 6.3 / 11.5 | 6.7 / 17.4 / 26.6 | 136 | 3.0 | 31,192 | no |
| 36e9715b | 0.67 | large, 120,000 | 0.7 / 3.9 / 11.8 | 5.5 / 41.0 / 56.1 | 180 | 1.3 | 8,334 | no |
| d29fd7c7 | 0.23 | 400,000 | 0.9 / 3.7 / 7.2 | 4.9 / 12.5 / 17.5 | 131 | 1.8 | 22,177 | no |
| d29fd7c7 | 0.23 | 600,000 | 1.1 / 5.4 / 9.9 | 6.3 / 14.7 / 21.5 | 135 | 2.5 | 31,008 | no |
| d29fd7c7 | 0.23 | large, 120,000 | 0.7 / 2.4 / 4.7 | 3.6 / 7.4 / 11.8 | 119 | 1.1 | 7,803 | yes |
| 36e9715b | 0.60 | 400,000 | 0.9 / 3.8 / 6.8 | 5.1 / 12.8 / 18.3 | 131 | 1.8 | 22,956 | no |
| 36e9715b | 0.60 | 600,000 | 1.3 / 6.5 / 11.4 | 7.5 / 17.9 / 26.6 | 140 | 3.0 | 31,375 | no |
| 36e9715b | 0.60 | large, 120,000 | 0.7 / 3.5 / 8.5 | 8.4 / 30.1 / 36.6 | 158 | 1.4 | 8,765 | no |
| d29fd7c7 | 0.60 | 400,000 | 0.9 / 3.4 / 6.0 | 4.9 / 10.1 / 15.0 | 129 | 1.7 | 22,036 | no |
| d29fd7c7 | 0.60 | 600,000 | 1.6 / 9.2 / 16.6 | 9.8 / 23.6 / 31.7 | 157 | 4.0 | 31,700 | no |
| d29fd7c7 | 0.60 | large, 120,000 | 0.7 / 2.4 / 5.0 | 3.5 / 7.5 / 11.6 | 114 | 1.1 | 7,823 | yes |
| 36e9715b | 0.10 | 400,000 | 0.8 / 2.8 / 4.8 | 4.5 / 8.7 / 12.4 | 127 | 1.4 | 22,449 | yes |
| 36e9715b | 0.10 | 600,000 | 1.1 / 4.9 / 8.6 | 6.0 / 13.6 / 20.2 | 134 | 2.4 | 31,071 | no |
| 36e9715b | 0.10 | large, 120,000 | 0.7 / 2.4 / 4.4 | 4.2 / 11.3 / 15.0 | 121 | 1.1 | 8,072 | no |
| d29fd7c7 | 0.14 | 400,000 | 0.8 / 2.9 / 5.1 | 4.5 / 8.8 / 27.1 | 127 | 1.4 | 22,128 | yes |
| d29fd7c7 | 0.14 | 600,000 | 1.2 / 6.4 / 12.2 | 6.9 / 16.9 / 24.7 | 140 | 2.8 | 30,591 | no |
| d29fd7c7 | 0.14 | large, 120,000 | 0.7 / 2.3 / 4.5 | 3.4 / 6.7 / 11.7 | 115 | 1.0 | 7,907 | yes |

Large values gained in every pair of runs, at about 6% more CPU. The host was quieter during version 6's runs of that mix: it took 0.16, 0.06 and 0.02 of a core, against 0.34, 0.69 and 0.04. So the last pair is the fairest.
Version 5's first run of it also had six elections.

`shop` gained nothing in short runs, which end before any merge. Version 5 had a write p99 of 6.9 to 7.5 at 400,000 when it was released, and 8.7 to 14.8 here, so only runs that alternate can be compared.

### Long runs

`scripts/benchmarks --peak 400000 --minutes 4 long`, except that the last run lasted 13 minutes. No answer was wrong, and no leader changed.

| run | commit | steal | late | held | weaker read | weaker write | strong p99 | failed | requests per CPU-second | a node's MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 36e9715b | 2.12 | 2.6 | 1 of 24 | 1.0 / 5.0 / 8.6 | 6.4 / 16.3 / 23.0 | 137 | 0 | 22,196 | 2,422 |
| 2 | 9dbf0294 | 0.72 | 2.0 | 12 of 24 | 0.9 / 3.9 / 6.8 | 5.1 / 12.8 / 19.3 | 131 | 0 | 21,383 | 2,463 |
| 3 | 36e9715b | 0.13 | 1.4 | 17 of 24 | 0.8 / 2.9 / 5.1 | 4.6 / 9.9 / 28.3 | 129 | 0 | 21,640 | 2,430 |
| 4 | 9dbf0294 | 0.06 | 1.4 | 23 of 24 | 0.8 / 3.0 / 5.1 | 4.5 / 9.0 / 13.8 | 130 | 0 | 21,248 | 2,457 |
| 5 | 36e9715b | 1.19 | 2.1 | 8 of 24 | 1.0 / 4.2 / 7.3 | 5.5 / 15.2 / 22.3 | 135 | 0 | 21,973 | 2,435 |
| 6 | 9dbf0294 | 0.02 | 1.8 | 32 of 78 | 0.9 / 6.0 / 33.3 | 5.8 / 68.6 / 177.2 | 243 | 20,997 | 20,816 | 3,190 |

The samples of 20 s begin with the cluster's start, so the first is mostly the loading of data.

| run | write p99 of each window | steal in each 20 s | MiB written a second, in each 20 s |
| --- | --- | --- | --- |
| 1 | 19 15 17 18 18 14 15 22 16 18 12 15 15 15 19 11 11 11 10 10 12 12 11 13 | 1.9 3.8 3.4 2.9 3.2 3.5 1.9 2.5 2.7 0.8 0.2 0.9 0.7 | 531 120 182 243 183 153 177 200 173 168 199 184 181 |
| 2 | 14 18 17 14 18 12 13 11 10 9 9 9 9 10 10 9 9 8 8 10 9 9 11 11 | 0.3 3.0 3.3 1.2 0.9 0.3 0.1 0.1 0.1 0.0 0.1 0.1 0.2 | 437 117 125 131 129 137 138 137 139 138 138 140 140 |
| 3 | 8 9 11 23 31 12 8 8 10 8 9 13 9 8 8 10 8 10 10 9 9 10 9 10 | 0.0 to 0.4 | 537 147 228 243 175 166 189 200 181 176 189 202 176 |
| 4 | 8 9 9 8 12 8 8 8 8 8 9 9 9 8 10 9 9 9 9 9 10 10 9 9 | 0.0 to 0.2 | 448 130 132 135 137 137 137 139 137 140 138 140 140 |
| 5 | 11 12 17 20 19 15 13 15 11 13 17 17 19 16 9 9 10 9 9 11 14 10 9 10 | 0.0 1.6 2.6 1.9 1.8 1.4 2.5 3.2 0.2 0.1 0.2 0.4 0.1 | 535 145 209 241 161 162 193 180 177 181 186 203 172 |
| 6, five minutes | 8 8 8 8 10 9 9 9 9 9 9 9 11 8 9 10 8 8 8 8 8 8 9 8 8 9 9 8 9 9 | 0.0 to 0.1 | 446 118 133 135 138 136 138 138 140 136 142 142 142 143 140 142 |
| 6, the rest | 35 28 16 14 13 15 13 11 12 51 65 63 44 31 47 43 10 9 10 9 25 18 12 11 28 27 12 9 32 20 12 14 14 32 72 159 40 71 82 36 32 85 76 55 130 356 47 96 | 0.0 | 282 406 367 298 182 391 464 490 231 157 291 250 394 325 383 375 406 459 529 452 442 489 380 554 |

**Runs of four minutes flatter version 6.** It writes a quarter less than version 5 in them. But in run 6 the disk's writes doubled at 300 s, and later quadrupled, with no steal.
That is when [waste first has the tables merged whole](bytes-on-the-disk.md). We had reckoned that at 1 to 3 MB a second on each node, and the rise was about 26 MiB.
The writes were not counted by cause, so the merges are only a suspect. Another is that the data outgrows the caches, which ends the putting off of merges. Nor did we record in which windows the requests failed.

Version 5 did not run for 13 minutes here, so **this may be a regression**. Its run of 13 minutes at 300,000, when it was released, failed no request and wrote 140 to 260 MiB a second.
It held 39 of 78 windows. A minute's write p99 was 17 to 28 while the host took 1.2 to 3.1 cores, and 6.7 to 9.2 in the last six minutes, which were quiet.
[Later runs](bytes-on-the-disk.md#putting-merges-off-lost) confirmed it.
