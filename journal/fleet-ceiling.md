# Raising the fleet's ceiling

## The questions for separate machines

Nodes that share one machine also share its disk and its page cache, and a slow one leaves its processors to the others. So these need machines of their own.

1. On nine machines of eight cores, with data 20 times the caches, what is the highest rate at which 0.01% fail, for version 5 and for the new code, on the same machines?
2. Where does a node's time go there, and how much of the spread between two runs is the machines'?
3. On 36, where a node holds a quarter of the shards and one machine in twelve is slow, does the gain remain? Does a heal end under load, and how fast is a restore?

**The aim of 2,600 requests a second for each core is just missed.** At that rate 36 machines fail 0.012 and 0.03% of requests, where the limit is 0.01% and version 5 fails 0.8 and 1.6%.
At 1,750 they fail none. Nearly all of that gain comes from getting round slow machines. **The cost of a request fell by only a tenth,** so the aim of twice the limit on paper is far off.

## The machines

They were shared virtual machines with 8 EPYC cores, and [the method](../docs/performance.md#measuring-your-own-machines) was as [before](where-the-time-goes.md). Both versions ran on the same machines, in turn, each on a data folder of its own.
The generators had machines of their own, and were the new code's for both. Each run lasted 20 s, after 6 s of warming. Failures are of all three regions together.

## Thirty-six machines

The order was 36e9715b, f110cbb2, 36e9715b, f110cbb2. There was no time for a third pair. The new code's folder had by then been through the cut below, and so had more to merge.
The host took four to five cores from eu-10 throughout, and two or more from about three others. Times are p50 / p99 in ms, at the worst generator.

| offered, routed | for each core | version | failed | cores | causal read | causal write | the generators' lateness, p99 |
| ---: | ---: | --- | --- | --- | --- | --- | --- |
| 504,000 | 1,750 | 5 | 0.18%; 2.0% | 102; 105 | 35 / 246; 10 / 185 | 41 / 500; 17 / 565 | 41; 4 |
| | | 6 | **none; none** | 97; 92 | 8 / 157; 11 / 105 | 16 / 270; 19 / 190 | 17; 7 |
| 756,000 | 2,625 | 5 | 0.77%; 1.6% | 115; 118 | 14 / 179; 13 / 207 | 19 / 285; 20 / 412 | 4; 4 |
| | | 6 | 0.012%; 0.030% | 107; 103 | 10 / 227; 17 / 100 | 19 / 322; 28 / 134 | 7; 10 |
| 1,008,000 | 3,500 | 5 | 2.9%; 2.7% | 126; 129 | 34 / 169; 30 / 285 | 39 / 1,483; 45 / 1,180 | 5; 4 |
| | | 6 | 0.030%; 0.19% | 117; 114 | 21 / 261; 28 / 287 | 38 / 301; 46 / 270 | 13; 4 |

The limit on paper at 1,008,000 is still 21 cores. Version 5 used 6.1 times that, and version 6 uses 5.5 times.

### Where the time goes

These are the first runs at 756,000. Triples are the machine at half, the one at 90%, and the last.

| | version 5 | version 6 |
| --- | --- | --- |
| **computing:** the node, cores | 3.2, 3.5, 3.8 | 3.0, 3.5, 3.9 |
| its busiest lane, % | 83, 96, 99 | 81, 90, 94 |
| its idlest lane, % | 40, 58, 65 | 42, 62, 78 |
| **sending:** all other CPU, cores | 1.3, 1.5, 1.6 | 1.3, 1.5, 1.7 |
| **on disk:** busy, % | 64, 74, 79 | 56, 66, 80 |
| thousands of reads a second | 21, 24, 25 | 12, 19, 22 |
| MB written a second | 17, 19, 21 | 27, 29, 33 |
| **waiting:** for the host, cores | 0.4, 2.3, 4.2 | 0.4, 3.1, 5.3 |
| idle, cores | 2.8, 3.3, 3.5 | 2.8, 3.3, 4.1 |
| thousands of requests a second at a node: the least, and the most | 11, 34 | none, 42 |
| a causal read's mean in the node, ms | 11.4 | 5.3 |
| of that: the disk; queue and pipeline | 2.2; 8.9 | 0.9; 4.2 |
| a causal write's mean in the node, ms | 25 | 17 |
| of that: the log; queue and pipeline | 11; 12 | 10; 6 |

| % of the nodes' CPU | version 5 | version 6 |
| --- | ---: | ---: |
| lanes: Raft, frames, sockets and streams | 18 | 22 |
| lanes: applying and reading state | 13 | 14 |
| lanes: requests | 6 | 3 |
| lanes: turns, ticks and waking | 9 | 8 |
| clients' loops | 11 | 13 |
| the store: searches, and all else but merges | 27 | 18 |
| the store: merges and checkpoints | 3 | 9 |
| the log's commits | 4 | 5 |
| Go's scheduler and collector | 10 | 8 |

The last machine was the slow one, eu-10, in both. Version 5 went on sending it clients. Version 6 sent it none.

### A cut of ten minutes

This was one run of f110cbb2 at 504,000 a second, routed. us was cut off for 605 s, and nineteen in twenty of its shoppers went to the others. [Every ten seconds](fleet-ceiling-windows.md) has a page of its own.
[The last such run](where-the-time-goes.md#the-heal) was at twice that rate, which had never held, and on other machines. So the two are no pair.

| | | aim |
| --- | --- | --- |
| failed in the 47 s before the cut | none | |
| weaker requests that failed in their own region during the cut, while eu answered 313,000 a second | none | |
| after the heal, with the load on, every region was within 2 s of the others in | about 11 s | 60 s |
| weaker requests that failed in the minute after the heal, in us, eu and ap | **0.08%, 0.16%** and none | 0.01% |
| in the next 90 s | **0.20%,** 0.0007% and none | 0.01% |
| keys read back in every region, and counts audited | 7,061,000 and 3,994,000 | |
| lost or wrong | none | |

Nearly all of eu's failures came in the first ten seconds. Those of us began when its shoppers came back, and came in bursts for 90 s. We take that for its fold, but did not trace it.
Not run were the same heal with the writes stopped, two slowed machines in the returning region, and a power cut. [The first two were run on processes](paced-heal.md).

### A restore

A backup of that cluster had 33.5 million keys in 7,818 MiB, and took 30 s. Its restore to the emptied cluster took 109 s, which is 72 MiB a second. The first 110 parts were written after 53 s,
the last ten took 39 more, and the wait for every region 17. So it has a long tail, which we did not trace. The restored keys were not read back.

## Nine machines

Three pairs of runs alternated 36e9715b and b28f2736, with 30 shards. eu-3 had lost about three cores to the host, and us's generator was up to 230 ms late in the first two pairs.

| offered | version | failed | cores |
| --- | --- | --- | --- |
| 126,000, to any node | 5 | 7.9%; 5.9%; 7.9% | 26; 27; 26 |
| | 6 | 3.1%; 3.4%; 3.2% | 26; 26; 27 |
| 189,000, routed, which is 2,625 for each core | 5 | 6.8%; 7.5%; 9.7% | 29; 30; 31 |
| | 6 | 1.0%; none; none | 28; 29; 29 |
| 315,000, routed | 5 | 14%; 13%; 12% | 34; 35; 38 |
| | 6 | 7.3%; 5.3%; 8.1% | 34; 35; 33 |

Clients that keep to the slow machine still fail, as the first rows show.

**The spread between runs is the machines'.** On nine others, version 5 failed none at 189,000 routed, and 0.7% at 126,000 routed a minute and a half before. In the run of 189,000 to any node, which failed 4%, the host took four cores from eu's leader.
The same binary thus fails from none to a tenth at one rate. That is the likely reason why [the second run](where-the-time-goes.md#the-ceiling) did worse than the first, though those two commits were not run side by side.

## What each change gained

Each page has its own measurements. Only their sum was timed on separate machines.

| change | by itself |
| --- | --- |
| [A slow machine loses its leads and its routed clients](slow-machines.md) | With a starved leader at 300,000, a write's p99 fell from 82 to 239 ms, to 6 to 8. |
| [A slow follower is sent each entry once](bugs/A600-slow-follower-fed-many-times.md) | A thirteenth of the bytes, in the simulator. |
| [Cold reads need no lane, and a fetch is cheaper](cold-reads.md) | A fifth less CPU on one cold node, but a read takes about 1 ms longer there. |
| [One member of a log fetches a written key](loans.md) | Three cold reads for a write, and not nine. Its gain in CPU was not measured. |
| [Less is written to a busy disk](bytes-on-the-disk.md) | With large values a write's p99 is 7 ms, against 11 to 41. |
| [A heal goes at the replicas' pace](paced-heal.md) | On processes it caught up in 2 s, against 14. |
| [Frames under TLS are written at once](peer-connections.md) | A twentieth of the CPU at a light load. |
| [Slower rounds](tempo-trials.md) | Too little, so they were not kept. |

## What stands in the way, worst first

1. **The busiest lane is still twice as busy as the idlest.** Reads have left it, but the leader's work has not: Raft, frames and streams for ten logs are now the largest cost. Only one log for a lane would end that.
2. **A slow machine's neighbours take all of its clients and leads,** so the busiest node had twice the median's requests. We did not check that the remaining refusals are theirs.
3. **A fetch costs 2.6 times its limit,** and about half of all reads need one.
4. **Merges took three times their share of the CPU, and half as many bytes more were written.** The folder's longer history may explain that. So may saving small collections whole. The two were not told apart.
5. **The rest is spread thin.** [Even with rounds that cost nothing](tempo-trials.md#what-stands-in-the-way), no function has over 3%.

## Wrong guesses

- That fixed costs were the gap. They are large at light load, but slower rounds saved at most a twelfth.
- That a region fails because its slow machine answers late. On nine machines the worse harm was that its neighbours read their logs again and again for it.
