# Where the time goes

This page is of version 5. [Raising the fleet's ceiling](fleet-ceiling.md) has the same table for version 6, beside version 5 on the same machines.

## The question

With all nodes on one machine, they share processors, a disk and loopback. They cannot lose their power or their disk apart, and a region that is cut off leaves its
processors to the others. So, on machines of eight cores, with data 20 times the caches, at 3,500 requests a second for each core:

1. Is every acknowledged write kept through a power cut, a destroyed machine, and ten minutes without the busiest region, whose shoppers go to the others?
2. What do shoppers see meanwhile, and when the region returns?
3. What is the highest rate at which failures stay within 0.01%?

[The first run](where-the-time-goes-first-run.md) found that the returning region stalled. That page also has the CPU by cause, the trials that failed to raise the ceiling, 9,600 connections and 180 nodes.
The stall was [mended on nine machines](cold-heal.md). Only 36 can show what one slow machine among twelve does to a heal, so the second run had 36 again.

**Nothing was lost in either run, and the target held in neither.** In the second, no node had to be restarted, but **the returning region caught up only once the load had stopped.**

## The machines, and where they fall short

They were shared virtual machines with 8 cores and 32 GiB, with round trips of 40, 60 and 80 ms between regions. Each had 30 of 120 shards, and nine more made the load.
[The method](../docs/performance.md#measuring-your-own-machines) is in the manual. The second run was of f38398f5, with default settings, so in-sync sets were off.
**Each figure is from one run.** The two runs had different machines, so a small difference between them says nothing about the code.

| | target | the second run |
| --- | --- | --- |
| cores | 16 on each of 36 machines | 8. Before the faults the host took 0.6 from the median machine, and 2 to 4 from six. The emulated network took about 1 more. |
| round trip within a region | a fraction of a millisecond | Under load the p50 was about 4 ms and the p99 about 37, so **no rate could hold 10 ms.** |
| data on a machine | 1.9 TB, 20 times its memory | 2.4 GB, with `cache_mib = 80`. Blocks get half as much again. The host may have cached the disk. |
| cache for a shard | over 1 GB | 3 MB. That makes a heal far harder than the ratio alone would. |

## The table

This is the minute before the first fault, with 1,008,000 requests a second offered by `--route-by-shard`. Triples are the machine at half, the one at 90%, and the last.

| | first run | second run |
| --- | --- | --- |
| failed in us, eu, ap | 16%, 14%, 1.5% | 8%, 6%, 1.2% |
| cores used by the nodes | 119 | 119, without the one that was later destroyed |
| the limit on paper | 21 cores | 21 cores |
| causal read in ap, p50 / p99 in a middling window, ms | 26 / 256 | 11 / 129 |
| causal write there | 32 / 782 | 17 / 569 |
| **computing:** the node, cores | 3.3, 4.0, 4.2 | 3.4, 3.8, 4.2 |
| its busiest lane, % | 89, 97, 100 | 93, 99, 100 |
| its idlest lane, % | 45, 64, 80 | 40, 67, 72 |
| **sending:** all other CPU, cores | 1.0, 1.3, 1.4 | 1.2, 1.4, 1.5 |
| **on disk:** busy, % | 73, 81, 85 | 69, 79, 83 |
| thousands of reads a second | 23, 36, 50 | 27, 32, 33 |
| **waiting:** for the host, cores | 1.0, 3.4, 5.0 | 0.6, 2.4, 4.2 |
| idle, cores | 2.2, 3.2, 4.1 | 2.4, 3.1, 3.6 |
| a causal read's mean in the node, ms | 103 | 32 |
| of that: another node; the disk; queue and pipeline | 3; 6; 92 | 0.5; 5; 26 |
| a causal write's mean in the node, ms | 208 | 81 |
| of that: another node; the log; queue and pipeline | 7; 27; 170 | 1; 17; 59 |

The limit is the same as before. Routed clients all come to the one lane whose shards the node leads, and that lane is full while two cores are idle.

## Faults

[Every ten seconds](where-the-time-goes-windows.md) has a page of its own.

| | first run | second run |
| --- | --- | --- |
| keys read back in every region | 9,365,000, leaving out 134,000 carts with a write in doubt | 12,458,000, including 31,700 such carts |
| counts and stock audited | 4,705,000 | 5,405,000 |
| **lost or wrong** | **none** | **none** |
| a leader in us is cut off and loses its power | us answered 290,000 a second, against 380,000 before | 356,000, against 407,000. It was ready about 20 s after its start. |
| that machine is destroyed | us fell to 170,000 to 250,000 | us answered 400,000 |
| its refill, under load | 2,427 MiB in 22 s | 2,481 MiB in 22 s |
| us is lost, and eu is offered 1.78 times its load | eu answered 500,000 and failed 17% | 529,000 and 13% |
| and ap | failed 1% | answered 351,000 and failed 1.5% |
| the heal, in eu and ap | eu fell by half for 30 s | For 20 s eu failed 34% and ap 6%. Then they failed as much as before the cut. |
| the heal, in us | Eleven nodes of twelve stalled, until they were restarted with large caches. | It answered 321,000 a second and failed 25%. It stayed ten minutes behind until the load stopped. |

A cart with a write in doubt may show either outcome of that write. The read-back asks one replica in each region. It began once no region was behind, while one slow node, us-12, was still catching up.
The audit came after the whole cluster was healthy.

### The heal

| seconds after the heal | what happened |
| --- | --- |
| 16 | eu had all that us had written during the cut. |
| 32 | The node that we watched, us-3, had all its spans, 781 MiB of them. It could not leap until every other shard had its own. |
| 55 to 76 | Two neighbours, us-11 and us-12, took almost no more of theirs. The host was taking about three cores from each. The senders gave up 13 spans, and sent those streams by batches. |
| until 327 | The whole region revealed its backlog write by write, about as fast as new writes came. eu and ap were mostly 1 to 15 s behind us, and 30 s at worst. |
| 327 | The load stopped. |
| about 530 | us had caught up, at about four times the speed at which the backlog was written. |
| by 680 | us-12 had caught up too. Its log says 17 times that a lane had stopped. |

So one pair of slow machines cost the region its leap. We did not trace why those two stopped taking spans.
A sender gives up after about five seconds without progress, and does not try again for that target.

## The ceiling

These are runs of 30 s after the long one, in which the host took over five cores from one machine in eu, and about three from the machine at 90%.

| offered | sent to | failed | cores | causal read | causal write | strong write |
| ---: | --- | ---: | ---: | --- | --- | --- |
| 252,000 | any node | none | 89 | 28 / 199 | 43 / 293 | 158 / 412 |
| 252,000 | routed | 0.005% | 82 | 11 / 104 | 18 / 160 | 151 / 451 |
| 378,000 | any node | 0.51% | 100 | 43 / 326 | 79 / 457 | 204 / 561 |
| 378,000 | routed | 0.012% | 95 | 13 / 163 | 22 / 241 | 179 / 500 |
| 504,000 | routed | 1.08% | 102 | 19 / 272 | 30 / 358 | 225 / 922 |
| 504,000 | routed | 0.98% | 104 | 14 / 258 | 24 / 340 | 218 / 831 |

**Failures stay within 0.01% up to 252,000 a second, or 875 for each core,** which is a quarter of the target. Rates between the rows were not tried.
The first run failed only 0.1% of 504,000 to any node, so these are worse. We did not separate the machines' share in that from the code's.
At 504,000, ap failed under 0.004% both times, while eu failed 2 to 3%. A region of twelve can answer 529,000, so it is the slowest machine that sets this ceiling, and not the sum.

## What stands in the way, worst first

1. **A slow machine keeps its clients and its shards.** It hands over its leads, but still applies every write of its 30 shards, and its neighbours get up to twice their share.
2. **One stream that gives up its span keeps a whole region from leaping.** [A heal into cold data](cold-heal.md#what-is-left) lists what else slows a heal.
3. **Routed clients all come to one lane.** A node's lanes each have [one leader](one-leader.md), and clients go to leaders.
4. **Every replica fetches every key that is written.** To merge a write without its old row would save about a fifth of the CPU.

## Wrong guesses

- We expected that a region which no longer stalled would catch up. It needs its leap as well, since a replay into cold data gains nothing on a full load.
- Nine machines did leap under load in two heals of three. With four times as many shards, one that fails is that much likelier.
