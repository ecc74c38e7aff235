# Where the time goes

## The question

With all nodes on one machine, every node holds every shard, and they share processors, a disk and loopback. So these are open:

1. Do 36 machines of eight cores hold 3,500 requests a second for each core, with 30 shards on each, and data 20 times the caches?
2. What gives out first: a lane, the clients' loops, forwarding, the disk or the network?
3. What do three requests in four cost, which come to a node that lacks their shard?

Nine machines rehearse the method, and give the figures to compare with. They cannot answer the last question.

**The target did not hold.** With data beyond the caches, 36 machines answered 252,000 requests a second without failures, which is a quarter of the
1,008,000 that their cores should take. Searching the store uses up the CPU. With data in memory, one slow machine slows its whole region.

## The machines, and where they fall short

Shared virtual machines with 8 cores (AMD EPYC) and 32 GiB, with round trips of 40, 60 and 80 ms between regions. The 36 ran e920b1c8 with 120 shards,
so each had 30 shards on four lanes. Nine more made the load. [The method](../docs/performance.md#measuring-your-own-machines) is in the manual; these runs added
`--tick 1ms --thread-rate 60000 --skip-books`. **Each figure is from one run, of 10 s in memory and 20 s otherwise.**

| | target | these runs |
| --- | --- | --- |
| cores | 16 on each of 36 machines | 8, of which the host took 0.9 to 1.9 from the median machine, and up to 5.7. The emulated network took about 1.3 more. |
| round trip within a region | a fraction of a millisecond | 2 ms when idle. Under load the median machine had a p50 of 6 to 16 and a p99 of 24 to 64, so **no rate could hold 10 ms.** |
| data on a machine | 1.9 TB, 20 times its memory | 3 GB, of which about 2.4 were in use: 25 times the caches (`cache_mib = 64`). The page cache was emptied four times a second, but the host may have cached the disk. |
| connections to a machine | 10,000 | 1,600 at most, and pipelined |
| length | until compaction levels off | seconds. No fault was made, and counts and stock were not audited. |

## The table

"Any node" is how stock clients send, and "routed" is `--route-by-shard`. Pairs are p50 / p99 in ms. Triples are the machine at half, the one at 90%, and the last.

| | loading, routed | cold, any node | cold, routed | in memory, any node | in memory, routed |
| --- | --- | --- | --- | --- | --- |
| offered | 35 million writes | 252,000 a second | 504,000 | 1,008,000 | 1,008,000 |
| took, or failed | 166 s | none | 4.9% | 1.0% | 0.07% |
| cores used by all nodes | about 95 | 113 | 144 | 101 | 93 |
| **the limit** | **20 s** | **14 cores** | **18 cores** | **13 cores** | **13 cores** |
| times the limit | 8 | 8 | 8 | 8 | 7 |
| generators finished after, s | 147, 165, 166 | | | | |
| disks had written 98% after, s | 178, 183, 186 | | | | |
| causal read (limit 3 to 5) | | 63 / 322 | 88 / 2,474 | 131 / 1,671 | 15 / 811 |
| causal write (limit 5 to 7) | mean 41 in the node | 71 / 379 | 111 / 2,089 | 187 / 1,057 | 33 / 1,163 |
| strong write (limit 45 to 65) | mean 264 in the node | 184 / 440 | 528 / 1,868 | 287 / 1,073 | 220 / 1,606 |
| the generators' lateness, p99 | | 15 | 40 | 113 | 41 |
| **computing:** the node, cores | 2.7, 3.0, 3.1 | 3.2, 3.7, 3.7 | 4.0, 4.8, 5.1 | 2.8, 3.3, 3.5 | 2.5, 2.9, 3.1 |
| its busiest lane, % | 55, 72, 81 | 61, 83, 89 | 67, 82, 94 | 75, 88, 93 | 56, 75, 85 |
| **sending:** all other CPU, cores | 1.1, 1.4, 1.5 | 1.3, 1.5, 1.6 | 1.1, 1.4, 1.5 | 1.3, 1.6, 1.7 | 1.3, 1.6, 1.7 |
| thousands of frames a second | 10, 13, 14 | 16, 21, 23 | 9, 13, 16 | 22, 28, 31 | 14, 18, 22 |
| **on disk:** busy, % | 48, 56, 68 | 62, 69, 72 | 71, 76, 79 | 45, 54, 63 | 44, 49, 59 |
| thousands of reads a second | under 1 | 8, 10, 10 | 16, 23, 25 | under 1 | under 1 |
| **waiting:** for the host, cores | 1.4, 3.1, 4.9 | 1.2, 2.6, 3.5 | 0.9, 2.8, 4.4 | 1.6, 4.0, 5.1 | 1.6, 3.8, 5.4 |
| idle, cores | 2.6, 3.5, 3.8 | 2.0, 2.8, 3.8 | 1.5, 2.4, 2.6 | 2.3, 2.9, 3.4 | 2.6, 3.3, 3.6 |
| a causal read's mean in the node, ms | | 60 | 121 | 120 | 12 |
| of that: another node; the disk; queue and pipeline | | 16; 0.6; 44 | 1; 19; 99 | 29; 0; 91 | 0.4; 0; 10 |
| a causal write's mean in the node, ms | 41 | 70 | 345 | 200 | 56 |
| of that: another node; the log; queue and pipeline | 2; 19; 19 | 28; 6; 35 | 11; 62; 256 | 54; 11; 136 | 1; 26; 29 |

**The limits are on paper.** A node's rounds, frames and naps need 0.3 of a core, a request 3 µs, and a read from the disk 10 µs; a cold request made about 1.1 of those.
Loading writes each machine's 1.9 GB of keys and values twice, to the log and to a table, and the fastest disk was seen to take 194 MB/s. A request needs the generator's tick of 1 ms,
an idle round trip of 2 ms to the node, another if it is forwarded, and for a write another to a follower, or for a strong one to the nearest region.

**Why the last were last: slower machines.** The machine that the host took most from nearly always had the longest turns, syncs and round trips too. At 1,008,000 to any node its turns
took 7 ms against a median of 0.6, and its syncs 11 ms against 0.9. Loading has no long tail among machines, since every generator's writes go to all of its region, and wait for that one.
With routing the busiest machine was the slow one's neighbour, which had more work (see 4 below).

### A node's CPU, by cause

Percentages of four nodes' profiles, kernel included.

| | in memory, 252,000 routed | 2,016,000 routed | 1,008,000 to any node | cold, 504,000 routed |
| --- | ---: | ---: | ---: | ---: |
| cores of the median node | 2.0 | 3.0 | 2.8 | 4.0 |
| lanes: Raft and its log | 17 | 13 | 12 | 5 |
| lanes: frames and their sockets | 19 | 11 | 17 | 5 |
| lanes: streams, the frontier, ticks, sleeping | 12 | 6 | 8 | 6 |
| lanes: applying and reading state | 12 | 23 | 14 | 7 |
| lanes: requests and forwarding | 3 | 4 | 14 | 3 |
| clients' loops | 8 | 21 | 12 | 4 |
| the log's commits | 7 | 5 | 5 | 2 |
| the store: searches | 0 | 2 | 1 | **44** |
| the store: compaction, checkpoints, handing keys to lanes | 11 | 4 | 10 | 18 |
| Go's scheduler and collector | 11 | 10 | 9 | 7 |

## What stands in the way, worst first

1. **Searching the store.** It takes about 110 µs of CPU for each read from the disk, and a fifth or less of that is the read itself. At 1,008,000 routed, half of all requests failed. Straight after
   loading, with about 30 sublevels, even 252,000 failed 0.8% routed and 5% to any node.
2. **One slow machine slows its region.** A forwarded read always goes to the leader, though any holder could answer most, and replies keep their order. So each connection to each node soon
   waits for the slow one. At 252,000 in memory a causal read took 9 / 100 routed, and 56 / 590 to any node. Of its 78 ms in the node, 18 were its own wait for another node, and 59 were queue and pipeline.
   Forwarding's own CPU is small beside that: about 10 µs a request, and half as many frames again. The remedy to try is to send such reads to the promptest holder.
3. **The fixed cost of rounds.** A node uses 2.0 cores for 7,000 requests a second, 2.5 for 30,000, and 3.4 for 80,000. At the lowest rate it sends 12,000 frames a second of 480 bytes, and syncs 1,100 times.
4. **Leaders move in a heap.** All the shards that a machine leads have the same two followers, in the same order. So its neighbour takes all ten, and may then pass on twenty. At 2,016,000 routed one node got
   156,000 requests a second, twice its region's mean. In cold overload the median node won 250 elections a minute, which cured nothing.
5. **The cache's eviction, in a bulk load with a small cache.** It was 23% of a node's CPU on nine machines, all of it in the lanes.

### What has been done since

None of this has run on separate machines yet.

| of those five | the change | measured on one machine |
| --- | --- | --- |
| 1 | [sorted runs](sorted-runs.md) | a quarter less CPU at 20 times the caches, and a third of the p99 |
| 2 | [reads go round a slow holder](slow-holders.md) | a lag of 30 ms no longer shows in the median read |
| 3 | [one leader for a lane](one-leader.md) | 36% less CPU and 60% fewer frames, with 30 shards a node and little load |

## The other runs

| machines | data | sent to | offered | failed | per CPU-second | causal read | causal write |
| ---: | --- | --- | ---: | ---: | ---: | --- | --- |
| 9 | in memory | any node | 63,000 | 0 | 3,750 | 3.7 / 21 | 9 / 31 |
| 9 | in memory | any node | 252,000 | 0 | 11,600 | 4.4 / 115 | 16 / 177 |
| 9 | in memory | any node, `--connections 64` | 252,000 | 0.06% | 10,400 | 9 / 237 | 25 / 332 |
| 9 | in memory | any node | 500,000 | 0 | 18,600 | 5 / 24 | 15 / 48 |
| 9 | 3.7 GB, `cache_mib = 128` | any node | 126,000 | 0.6% | 4,400 | 32 / 856 | 40 / 1,851 |
| 9 | the same | any node | 252,000 | 17% | 6,700 | 578 / 2,687 | 651 / 2,507 |
| 36 | in memory | any node | 252,000 | 0.02% | 3,800 | 56 / 590 | 76 / 893 |
| 36 | in memory | any node | 504,000 | 1.0% | 6,300 | 74 / 1,491 | 99 / 942 |
| 36 | in memory | routed | 252,000 | 0 | 3,500 | 9 / 100 | 19 / 153 |
| 36 | in memory | routed | 2,016,000 | 2.7% | 18,900 | 28 / 1,966 | 54 / 1,442 |
| 36 | in memory | routed | 3,024,000 | 1.5% | 22,300 | 79 / 1,843 | 110 / 1,278 |

The nine had 30 shards, a tick of 0.5 ms, and the code from before c0476624. Their best tail came at the highest rate, which shows how much the hosts' moods count. In memory, the 36 were near their ceiling
at 3,024,000, where each node's busiest lane was at 78, 91 and 96%. Loading them through any node went at 70,000 writes a second, against 210,000 routed.

## Thirteen carts that seemed wrong

The first cold run to any node reported 13 carts that were "not as their owner left them". It began 8 s after another run on the same data. The generator took a cart's first read as its state, but
read with a token that named only the loading. One node of that region had by then been starved and mostly silent for half a minute, and could rightly answer that token with a cart from before the earlier run.
The three examples that were kept each differ by a write that the earlier run could have made. That this was their cause is likely, and not proved.
On one machine, with `fault lag us-3 2s` and two runs back to back, that generator reported 328 such carts, and the mended one none.
A run on used data now begins with a write in each region, whose token includes all that came before. No other run on these machines reported a wrong answer.

## The next question

Those runs had no faults and no audit, and came before the three changes above. Processes on one machine cannot lose their power or their disk apart, and a
region that is cut off there leaves its processors to the others. So, on nine machines of eight cores, with data 20 times the caches, at 3,500 requests a second for each core:

1. Is every acknowledged write kept through a power cut, a destroyed machine, and ten minutes without the busiest region, whose shoppers go to the others?
2. What do shoppers see meanwhile, and when the region returns?
3. What do 10,000 connections cost, and what gives out first now?

Only 36 machines can show what forwarding, one slow machine among twelve, and a dead machine's leads do to the rest of a region.
