# A14: copies agree too late after a long cut at full load

**Found by** the review of 0b1e928.

**Mended with writes stopped, and open with the load on.** Tuning the drain left the 30 s missed by a factor of three. [Merged spans](../spans.md) went on from there, and [the last sections](#with-spans) from those.

## How it shows

Each row is one run of `scripts/benchmarks --peak RATE --cut-seconds N --stop-writes catch-up`, on nine nodes that share 32 cores and one disk, with a flash sale of 5,000 strong writes a second.

| code | ops/s | cut | local writes: `ap`, the others | backlog, in all regions | `us` and `eu` caught up | copies agreed | most memory on a node |
| --- | ---: | ---: | --- | ---: | ---: | ---: | ---: |
| `0b1e928` | 400,000 | 600 s | 8.2 and 13.5 million | | | **118 s** | 3.6 GiB |
| `7720c3d` | 400,000 | 600 s | 8.2 and 13.5 million | 5,476 MiB | 80 s | **118 s** | 3.0 GiB |
| `0b1e928`, three runs | 400,000 | 300 s | | | | **33, 35, 40 s** | |
| `7720c3d` | 400,000 | 180 s | 2.5 and 4.0 million | 1,646 MiB | 13 s | 23 s | 2.3 GiB |
| `7720c3d` | 100,000 | 600 s | 2.1 and 3.4 million | 1,476 MiB | 14 s | 22 s | 2.2 GiB |
| with the changes below | 400,000 | 600 s | 8.3 and 13.5 million | 5,485 MiB | 61 s | **98 s** | 2.8 GiB |
| with the changes below | 135,000 | 600 s | 2.8 and 4.6 million | 1,950 MiB | 17 s | **30.7 s** | 2.2 GiB |
| `fb535fc`, three runs | 100,000 | 600 s | 2.1 and 3.4 million | 1,470 MiB | 13, 11, 11 s | 24.3, 20.6, 21.3 s | 2.1 GiB |

So the limit for ten minutes is still just under 15,000 ops/s a node, or 7 million writes in all. Here every node holds every shard. More machines share that out, but [ninety small ones](../draining.md) once took 33 s.

The same backlog can be had in 200 s, with `--peak 159000 --flash 15000 --cut-seconds 200 --flags "--mix listing=0,views=0,price=0,cart=2.3,thread=1.2,stock=0"`. That took 135 s before the changes,
97 s with the first four and a quicker sort that was not kept, and 124 s with all five. The disk's speed halved now and then for ten or twenty seconds, so **the gain is no larger than the noise between runs.**

With the load left on, at 400,000 ops/s:

| code | cut | all levels work after | worst second's causal p99 | weaker requests that stayed in their region and failed |
| --- | ---: | ---: | ---: | --- |
| `7720c3d` | 90 s | 21 s | 2.0 s | 67,184, in `ap` |
| the first four changes, two runs | 90 s | 34 and 41 s | 1.5 and 2.1 s | 11,848 and 111,570, nearly all in `eu` |
| all five | 90 s | 29 s | 0.3 s | **0** |
| all five | 600 s | 212 s; the load stopped at 170 s | 2.4 s | **249,817:** 183,824 in `ap`, and 33,000 in each of the others |

In the last the machine was short of processors, and most failures came in bursts that match the times at which the disk's speed halved. The rest came in the first seconds, when `us` and `eu` had turns of up to 570 ms.
Their cores then read cold elements from the disk as they reveal. We infer that this lasts until `Table.Strained` starts the fetching ahead. Strong requests failed there too, as when `eu` fell behind `us`.

## What was changed

| change | test, which fails without it | cost |
| --- | --- | --- |
| A leader pauses between a backlog's chunks, for longer while its node's own writes are slow (`stream/pace.go`) | `TestADrainBeginsGentlyOnlyWhereClientsWrite`; the rule has tests of its own | under load a drain may go only three times as fast as it was written |
| A node's strong logs that are far behind share one budget in each turn | `TestStrongLogsThatAreFarBehindShareOneBudget` | strong requests return later: 29 s against 21 |
| In a crowd, a waiting call is looked at again only after an eighth of the time that it has waited | `TestACrowdThatWaitsInVainIsSeldomLookedAtAndFailsOnTime` | it may resume up to 50 ms late |
| Trimming reads one chunk, so it need not be slow, and shipping does not wait for a chunk that is being fetched | `TestTrimmingALongQueueReadsOneChunk`, `TestADrainDoesNotReadTheDiskInsideTheCore` | **format:** a queue's chunks and header say how many bytes came before |
| A leader reads a laggard's entries in the background | `TestADrainDoesNotReadTheDiskInsideTheCore` | up to eight runs of 1 MiB, or one entry more, for each log that it leads |

## Where the time goes

These are from the 98 s run, whose build also noted its stores' counters and its slow reads. **The long drain is limited by the disk as well as by the core.** The disk read and wrote up to 1.3 GB/s, of which at most 0.9 was writing. MiB for one node, from the heal on:

| | log: written ahead | log: flushed | log: compacted, read and written | state: checkpoints | state: compacted, read and written |
| --- | ---: | ---: | ---: | ---: | ---: |
| in `ap` | 2,683 | 2,479 | 1,629 and 725 | 2,238 | 1,767 and 994 |
| in `us` | 1,157 | 936 | 1,493 and 943 | 952 | 1,506 and 1,186 |

That is 86 GB for nine nodes, before the reads of backlogs and cold keys. Writing ahead and checkpoints alone are 27 GB, which is 30 s at the disk's best.

In the first 40 s the core of a node in `ap` was 82% busy: 49% revealing and 9% applying commands. Beside it, checkpoints took 45% of another core, nearly half of that in sorting.
Within revealing, half is merging and a fifth is finding and unpacking the record.

## What is left

Only a smaller backlog can reach 30 s on this machine.

- *Revealing on several cores* was not built. An earlier attempt got a quarter more from it. It shares the cache between threads, and the disk would be the limit.
- *Grouping a step's writes by key* was not built either. It saves the disk nothing, since a checkpoint already writes each row once.
- *A store made for logs,* with no flush and no compaction, would save two fifths of the disk's work.
- *Merging the backlog at its sender* would save most, as `shop` writes each cell about three times in such a cut. But a token may name a write that a later one covers, so the merged span must show at once,
  with the old table answering until then. That changes [the order of revealing](../reveal-order.md), and needs a design and a review of its own.

**Tried for the clients who stay, and not kept:** to fetch a backlog's keys ahead from its first chunk, and to let the pace fall to one and a half times the writing. These are three alternating runs of each,
after a cut of 330 s at 400,000 ops/s, with the load left on for 100 s.

| code | all levels work after | runs in which a weaker request that stayed in its region failed |
| --- | --- | --- |
| 63b360f | 105, 107 and 107 s | one, in which the machine was already too slow for the load before the heal |
| with both changes | 112, 114 and 131 s | one, with a stall of some seconds in the drain |

So it made the drain longer, and did not end the failures. Those seem to follow the machine's stalls more than the pace.

**Tests.** `TestCopiesAgreeSoonAfterATenMinuteCutAtFullLoad` is the full run with writes stopped. `TestNobodyWhoStayedIsRefusedAfterATenMinuteCutAtFullLoad` leaves the load on, and is marked as a known bug.
Each takes 13 minutes and the whole machine, so they are behind the build tag `fullcut`. The simulator charges no time for revealing, so a quick test there would prove nothing.

## With spans

Each row is one run of `scripts/benchmarks --peak 400000 --stop-writes catch-up`, with the disk and every node's metrics sampled every two seconds. The changes were not timed singly.

| code | `us` and `eu` leapt | every node showed the last writes | the audit ended | spans merged, of which 18 early |
| --- | ---: | ---: | ---: | ---: |
| before | 22 s | 24.1 s | **41.5 s** | 29 |
| with the three changes below | 8 s | 19.1 s | **37.2 s** | 24 |

So the writes arrive in time, and the rest is nodes that answer the audit's reads at a few thousand a second.

| cause | change | test |
| --- | --- | --- |
| The stores had put off 20 sublevels. Once searched, they compacted with no limit, while the disk was full of spans. | [Compactions give way to the log](K49-refill-under-load.md) | `TestCompactionsTakeWhatTheLogLeavesUntilTheyAreFarBehind` |
| With no clients, nothing slowed the storing of spans. Leaders found their logs stuck and handed over 24 times, and successors merged their spans again. | A part waits for twice as long as a write to the log takes | `TestStoringASpanGivesWayToTheLogWithNoClients` |
| A step of a fold did not await its keys, and searched the disk for each element. `us-3` fell behind, and its core read the disk 115,000 times in 16 s. | A step awaits its keys, and a small collection is read in one pass | `TestAStepOfAFoldAwaitsItsKeysAndReadsNoneInTheCore`, `TestAColdCollectionIsFoldedWithoutASearchForEachElement` |

The third costs a second look at each key, which was 8% of a core's work during a fold.

**A fourth cause showed in the second run.** An entry stops waiting for its keys if none has come for a heartbeat, which is meant for a disk that hangs. But a node's logs share one queue of fetches.
A log that waits behind another gives up, and reads its keys in the core. That holds up the queue, and the next log gives up too. `eu-3` did not get out of that in 28 s, and `us-3` took 12.
`us-3` also lost its logs, and their spans were merged again, which is probably why `ap` leapt 11 s after the others.
An entry now goes on waiting while that queue moves, for up to 2 s. In `TestAnEntryWaitsForKeysThatQueueBehindAnotherLogs` the cores read 312 keys, where they had read 5,595.
The cost is that one read which hangs, among others that end, can hold its log for those 2 s. The table above is from before this change.

**The disk has a limit.** In both runs, from about 23 s after the heal, it did only 500 to 600 MiB a second, where it had done 1,500. Four threads that wrote new files directly, on the idle machine,
got 1,150 to 1,370 MiB a second for 8 s, or 10 GiB. Then they got 140 to 440 for 16 s, and then the first speed again. So it takes a burst, as a host's cache would, and then has about 320 MiB a second for all nine nodes.
The load alone writes 150 to 260. The second run wrote about 19 GiB in its heal.

A small copy of the cut with the load left on, nine nodes on five cores at 7,000 requests a second, showed eight times fewer reads in the core with the changes, and 4 handovers for a slow log against 30.
It was short of processors, and failed requests of clients who stayed both before and after: 662 and 2,106, in one run each.

## With the load on, the heal fed on itself

`scripts/benchmarks --peak 400000 catch-up` ran once on 2f40ae29, which has the four changes above. It was far worse than the run of earlier code, in which 57,868 requests were refused.

| | |
| --- | --- |
| `us` and `eu` leapt; `ap` did | 36 s; 61 s |
| every level worked | **125 s**; the load stopped at 120 |
| failed, of weaker requests that stayed in their region | **453,498** `OVERLOADED`, 397,000 of them in `ap`, and 293 others. The generator shed 542,000 more |
| changes of leader; spans merged, of which 18 early | 352; 149 |

Each of these causes was read from that run's logs, counters and profiles.

| cause | change | test |
| --- | --- | --- |
| Within two seconds of the heal, all six of `ap`'s regional logs and two of `eu`'s had changed leaders, for hiccups. That threw away what had been merged during the cut. To merge again took 10 s and more under load, and caused the next hiccup. | A leader whose span is awaited hands over only once it has been unwell for a second. A replica keeps its merge for 10 s after it loses the lead, and a successor that has only just begun one gives the lead back. | `TestALeaderThatSendsASpanHandsOverOnlyIfItsDiskStaysSlow`, `TestAMergeOutlastsABriefLossOfTheLead` |
| `ap`'s spans had about 590 MiB, and 513 could stay in memory. After its leap its logs waited for the rest, block by block, and its cores read some themselves. | Spans may keep three quarters as much as the keys, and not half. | `TestAFoldReadsTheDiskOnlyPastItsShareOfMemory` has the bound |
| To fold a thread, the table read all its entries, from up to 30 sublevels, to learn that the span's were new. | The thread's head already says where each origin's last entry is. One that is later needs no search. | `TestARedisStreamIsFoldedWithoutReadingItsEntries`, `TestAColdRedisStreamMergesAsAWarmOneDoes` |
| The keys that an entry waited for queued behind all that were only foreseen, and local writes waited behind that entry. | They have a queue of their own. | `TestAFetchThatALogWaitsForDoesNotQueueBehindThoseThatAreOnlyForeseen` |
| A fold's searches had each store rewrite its sublevels, at up to 700 MiB a second in all. | Searches start compactions only once they have gone on for 30 s. | `TestABurstOfSearchesStartsNoCompaction` |
| With 1 GiB live and a fixed 256 MiB of room, a node in `ap` collected garbage up to eight times a second. | The room is half of what is live, up to 512 MiB, and the limit falls slowly. | `TestTheMemoryLimitRisesAtOnceAndFallsSlowly` |
| With writes stopped, a fold took steps of 512 KiB, though each key's first read needs the core too. | Steps are small beside readers as well. | `TestAFoldTakesSmallStepsBesideClientsWhoOnlyRead` |

**Cost.** During a heal a node may take a quarter of its cache more, and 256 MiB. A leader whose disk fails just then holds up its clients for a second longer.
A store whose reads begin to miss the cache searches up to 24 sublevels for 30 s longer. Nothing that is stored or sent has changed.

**A check of the third.** A build that also asked the disk, whenever the head had ruled an entry out, did so 8,477 times in 40 seeds with `--spans`, and never found one.

**A small copy** had a two-hundredth of the writes and of the cache, on two cores beside other work, and ran once each way with writes stopped. The changes halved the keys that were fetched, from 6,769 to 3,365.
Copies agreed after 3.9 s without them and 6.3 s with them. That run had twelve handovers for a slow disk, which others were using, so the times say little.

**The full run with writes stopped** was then made once, with all seven changes and with the wait for queued keys. They were not timed singly.

| | before | after |
| --- | ---: | ---: |
| `us` and `eu` leapt; `ap` did | 8 s; 19 s | 8 s; 11 s |
| every node showed the last writes | 19.1 s | 10.4 s |
| the audit ended | **37.2 s** | 15.6 s |
| spans merged; changes of leader | 24; 174 | 18; 11 |
| most memory on a node | 2,640 MiB | 2,701 MiB |

The heal now writes about 12 GiB, and ends before the disk slows.

**Not run again** is the cut with the load left on. Expect it to be harder: the load's own writes then take most of what the disk can keep up, and after its leap `ap`'s core must fold each key as it is first used.
That work cannot be paced.

The later runs with the load on are in [the page on the heal](../heal.md#ten-minutes), with [a regression and its mend](../heal.md#the-regression-was-in-pebble).

With version 6, [36 machines caught up in about 11 s under load](../fleet-ceiling.md#a-cut-of-ten-minutes), but up to 0.2% of weaker requests were refused meanwhile. The tests at full load on one machine were not run again.
