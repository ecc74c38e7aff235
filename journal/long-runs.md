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
