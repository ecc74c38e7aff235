# Where the time goes: the first run with faults

[The second run](where-the-time-goes.md) has the latest figures, and compares the two.

## The question

With all nodes on one machine, they share processors, a disk and loopback. They cannot lose their power or their disk apart, and a region that is cut off leaves its
processors to the others. So, on machines of eight cores, with data 20 times the caches, at 3,500 requests a second for each core:

1. Is every acknowledged write kept through a power cut, a destroyed machine, and ten minutes without the busiest region, whose shoppers go to the others?
2. What do shoppers see meanwhile, and when the region returns?
3. What do 10,000 connections cost, and what gives out first?

Nine machines came first. Only 36 can show what forwarding, one slow machine among twelve, and a dead machine's leads do to the rest of a region.

**Nothing was lost in either long run, but the target did not hold.** Thirty-six machines answered 975,000 of 1,008,000 a second at best, and failed 4%.
**In both runs the returning region stalled for minutes,** and caught up only once its nodes had been restarted with large caches. Four causes were mended then, and [the rest later](cold-heal.md).

## The machines, and where they fall short

Shared virtual machines with 8 cores (AMD EPYC) and 32 GiB, with round trips of 40, 60 and 80 ms between regions. Each had 30 shards. Three or nine more made the load.
[The method](../docs/performance.md#measuring-your-own-machines) is in the manual. The nine ran 04c2d814 with large repairs and file snapshots on, and the 36 ran e3ebb0c6, where those are the default.
**Each figure is from one run.**

| | target | these runs |
| --- | --- | --- |
| cores | 16 on each of 36 machines | 8, of which the host took about 1 from the median machine, and 3 to 5 from one in five. The emulated network took about 1 more. |
| round trip within a region | a fraction of a millisecond | 2 to 3 ms when idle. Under load the p50 was 4 to 8 and the p99 20 to 50, so **no rate could hold 10 ms.** |
| data on a machine | 1.9 TB, 20 times its memory | 2.8 GB with `cache_mib = 96` on the nine, and 2.4 GB with 80 on the 36. Blocks get half as much again. The host may have cached the disk. |
| cache for a shard | over 1 GB | 3 MB. That makes a heal far harder than the ratio alone would. |

## The table

These are the seconds before the first fault. Pairs are p50 / p99 in ms. Triples are the machine at half, the one at 90%, and the last. "Routed" is `--route-by-shard`.

| | nine, to any node | 36, routed |
| --- | --- | --- |
| offered | 252,000 a second | 1,008,000 |
| failed in us, eu, ap | 38%, none, none | 16%, 14%, 1.5% |
| cores used by all nodes | 33 | 119 |
| **the limit** | **5.5 cores** | **21 cores** |
| times the limit | 6 | 6 |
| causal read in ap, in a middling window (limit 3 to 5) | 13 / 73 | 26 / 256 |
| causal write there (limit 5 to 7) | 29 / 111 | 32 / 782 |
| **computing:** the node, cores | 3.7, 4.4, 4.4 | 3.3, 4.0, 4.2 |
| its busiest lane, % | 79, 94, 94 | 89, 97, 100 |
| its idlest lane, % | 74, 84, 84 | 45, 64, 80 |
| **sending:** all other CPU, cores | 1.1, 1.3, 1.3 | 1.0, 1.3, 1.4 |
| **on disk:** busy, % | 73, 81, 81 | 73, 81, 85 |
| thousands of reads a second | 23, 33, 33 | 23, 36, 50 |
| **waiting:** for the host, cores | 1.3, 3.5, 3.5 | 1.0, 3.4, 5.0 |
| idle, cores | 1.9, 2.5, 2.5 | 2.2, 3.2, 4.1 |
| a causal read's mean in the node, ms | 217 | 103 |
| of that: another node; the disk; queue and pipeline | 0.4; 4; 212 | 3; 6; 92 |
| a causal write's mean in the node, ms | 288 | 208 |
| of that: another node; the log; queue and pipeline | 6; 26; 253 | 7; 27; 170 |

**The limits are on paper.** A node's rounds, frames and naps need 0.3 of a core, a request 3 µs, and a read from the disk 10 µs.

**Why the last were last: slower machines.** On the nine, the host took over three cores from two of us's three machines, and that region alone failed. On the 36, the machines
that lost three cores or more failed a sixth to two thirds of what they were sent. Those that lost under one mostly failed little, unless they had inherited a slow neighbour's leads and clients.

| a node's CPU on the 36, from twelve profiles | % |
| --- | ---: |
| the store: searches, of which a third is the system's read | 27 |
| the store: merges, checkpoints and the rest | 8 |
| lanes: applying and reading state | 11 |
| lanes: Raft | 8 |
| lanes: turns, ticks and eviction | 9 |
| lanes: requests | 7 |
| lanes: frames, sockets and streams | 6 |
| clients' loops | 10 |
| the log's commits | 3 |
| Go's scheduler and collector | 11 |

## Faults

[Every ten seconds](where-the-time-goes-first-windows.md) of the larger run has a page of its own. A generator read back its last acknowledged write to each listing, price, cart and hold,
and every message, in all three regions. Carts with a write in doubt were left out. The generators were paused while the returning region was stalled.

| | nine | 36 |
| --- | --- | --- |
| keys read back; carts left out | 3,065,000; 27,000 | 9,365,000; 134,000 |
| counts and stock audited | 1,465,000 | 4,705,000 |
| **lost or wrong** | **none** | **none** |
| a leader in us is cut off and loses its power | Its region was already overloaded. It had rejoined 13 s after its start. | us answered 290,000 a second, against 380,000 before. |
| a machine is destroyed | In eu, 24,400 requests timed out. Two machines then carried 88,000 a second with no failure. | us fell to 170,000 to 250,000. |
| its refill, under load | 2,805 MiB in 44 s | 2,427 MiB in 22 s |
| us is lost, and eu is offered 1.78 times its load | eu failed 17% | eu failed 17%, and answered about 500,000 a second |
| and ap | ap failed 7% | ap failed 1% |
| the heal, in eu and ap | They fell to a sixth of their rate for 10 s. | eu fell by half for 30 s. |
| the heal, in us | No leader after 90 s. | Eleven nodes of twelve were stalled after 65 s. |

### The stall

A lane that reads a key itself waits a millisecond or two, and so does every log on it. After a second it counts as stopped. Stacks and profiles showed lanes doing that as they revealed the backlog.

| cause | remedy | what that gained by itself |
| --- | --- | --- |
| A token that names the whole backlog admits it at once, and an entry could reveal 80,000 small writes. Only a preamble's first were fetched. | From version 5 an entry reveals 1,024 of each stream. Their keys are fetched, whichever command admits them. | In the simulator, 25,984 reads in the core became 402. The 36 had this, and still stalled. |
| A small cache evicted an entry's first keys before its last had come. | It keeps them until the next entry. | On six stalled nodes, 0 to 960 reads a second, against 835 to 2,340 on the region's others. |
| Fetches that were only foreseen took a table's whole quota. | They may have half. | Not measured apart. Found by reading. |
| A disk that paused for 40 ms made every log stop waiting. | The wait grows with the number of keys, to a second. | Not measured apart. Found by reading. |
| The blocks of a span that has outgrown memory are read in the core, when a write to one of its keys is revealed. | None at the time. Only 1,024 keys' blocks are fetched at once, and a block can be dropped before its key has come. | With the other four mended it was over half of such reads, and us still had 90 to 3,800 a second. |

[A heal into cold data](cold-heal.md) has the remedy for the last, and the heals that were run afterwards.

### Two machines at once, with in-sync sets

At 630,000 a second, [in-sync sets](in-sync-sets.md) cost nothing that showed through the noise. Two neighbours in us then lost their power together, for 22 s. They shared twenty shards.
The third holder of ten went on alone. That of the other ten did not, perhaps because it had been left out of their sets: the hosts' stalls had left out 130 to 320 members on a leader in 100 s.
When the two returned, on their own undeclared disks, those ten shards waited for "the earlier disks" until `trust-disks` was run, about 100 s later. The cause was not traced.
The read-back came during that wait, and found 145,000 keys that some region did not yet show. It was not repeated, so **that run does not show that nothing was lost.**
The scene was later [rebuilt with processes](last-check.md#two-machines-at-once), and the same wait lost nothing there.

## Other mends

| what the nine showed | change | after it |
| --- | --- | --- |
| Each leader read 200 to 350 keys a second in its lanes, to sweep other regions' strong reads. | The sweep fetches them first. | 1,200 became 77 in the simulator. With all the mends, the 36 read 3 to 16 a second at 630,000. |
| Eviction took 51% of a loading node's CPU, since unsaved keys filled its cache. | It moves at most four bytes in vain for each that is added. | 10%, on three nodes of the 36 |
| A starved machine was handed its leads back 87 times in ten seconds. | Each relapse doubles its convalescence, to 32 s. | Not measured apart |
| A lost leader's shards all went to one neighbour. | Every second shard swaps its followers. | Each neighbour takes five of ten. |

## The ceiling, and what failed to raise it

These are runs of 20 s on the 36, after the long one. They had all the mends above, and also the batches and the larger bound of the next table, which were then dropped.

| offered | sent to | lanes | answered | failed | cores | causal read | causal write | strong write |
| ---: | --- | ---: | ---: | ---: | ---: | --- | --- | --- |
| 504,000 | any node | 3 | all | 0.1% | 116 | 38 / 202 | 66 / 354 | 179 / 418 |
| 630,000 | routed | 3 | 612,000 | 3.0% | 121 | 12 / 198 | 19 / 922 | 160 / 635 |
| 630,000 | routed | 6 | 622,000 | 2.0% | 128 | 16 / 281 | 26 / 352 | 190 / 619 |
| 1,008,000 | routed | 3 | 975,000 | 3.8% | 135 | 30 / 213 | 44 / 582 | 230 / 840 |
| 1,008,000 | routed | 6 | 955,000 | 5.7% | 145 | 27 / 315 | 39 / 651 | 244 / 717 |

A region of twelve answered about 500,000 a second at most, which is 42,000 a machine. One node that was sent 28,000 a second used 1.85 cores on a few pipelined connections,
and 2.44 on 9,600 that were used in turn. None failed, and its memory rose from 600 to 800 MiB. A causal read took 13 / 31 and 30 / 85, with an emulated network that pays for each packet.

| tried | result |
| --- | --- |
| Starting reads in batches from a goroutine that naps, so that lanes wake no thread ([patch](gathered-reads.patch)) | Switched every 5 s on all 36: 3.03 cores against 3.06, and no better latency. |
| Fourteen of Go's processors in place of eight, since napping loops keep theirs | 3.09 cores, and the same latency. |
| `SCHED_BATCH` for a node's threads | On one node, twice each: lanes busy for 1.57 s a second, against 1.63 and 1.84. Too close to call. |
| Sending routed clients to all of a shard's holders ([patch](spread-clients.patch)) | Its one run was spoilt by the blocked shards above. |
| Letting a table have 32,768 fetches, in place of 1,024 | Six simulator tests failed, five of them since a flood of large keys then held up small ones. It was not timed. |

We had guessed that waking readers was why a lane is busy for nearly twice its CPU time. Threads do wait for a processor almost as long as they run, beside idle ones, as in [threads](threads.md). But batching did not change that.

## What stands in the way, worst first

1. **A heal into cold data,** as above.
2. **A slow machine keeps its clients.** It hands over its leads, but still applies every write of its 30 shards, and its neighbours get up to twice their share.
3. **Routed clients all come to one lane.** A node's lanes each have [one leader](one-leader.md), and clients go to leaders. So one lane was 89% busy beside another at 45%.
4. **Every replica fetches every key that is written.** By the rates of fetches in the three regions, that is about half of them. To merge a write without its old row would save about a fifth of the CPU.
5. The rest of the profile is flat. A fetch costs about 40 µs in the store, and no part of that but the system's read is over 5.

## 180 nodes

Five nodes ran on each of the 36 machines, with 120 shards and their data in memory. They answered 400,000 a second for 30 s, routed, on 100 cores, while five of them were killed and started again.
Only 1,012 requests failed, all in those ten seconds. A causal read took 10 / 137, and a write 22 / 210. The read-back and the audit found nothing wrong. One simulator seed with 180 nodes also passed.

## The first run, on Pebble

At e920b1c8, before [sorted runs](sorted-runs.md), [one leader for a lane](one-leader.md) and [reads round a slow holder](slow-holders.md), 36 such machines had no faults. With data 25 times their caches
they answered 252,000 a second on 113 cores, and failed 4.9% of 504,000. Searches were 44% of the CPU, at 110 µs each. With data in memory they failed 0.07% of 1,008,000 on 93 cores,
and 1.5% of 3,024,000, where the median machine's busiest lane was at 78%. At 252,000 in memory a causal read took 9 / 100 routed, and 56 / 590 to any node, since one slow machine held up every connection.

## Thirteen carts that seemed wrong

The first cold run on Pebble, to any node, reported 13 carts that were "not as their owner left them". It began 8 s after another run on the same data. The generator took a cart's first read as its state, but
read with a token that named only the loading. One node of that region had by then been starved and mostly silent for half a minute, and could rightly answer that token with a cart from before the earlier run.
The three examples that were kept each differ by a write that the earlier run could have made. That this was their cause is likely, and not proved.
On one machine, with `fault lag us-3 2s` and two runs back to back, that generator reported 328 such carts, and the mended one none.
A run on used data now begins with a write in each region, whose token includes all that came before. No other run on these machines reported a wrong answer.
