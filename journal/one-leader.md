# One leader for a lane

## The problem

At 400,000 requests a second, each of nine nodes had one lane that was 86 to 88% busy, and more than half of that was the cost of
rounds and not of requests. With `--shards 1` it was 62%. A fleet's node with 30 shards used two cores at 7,000 requests a second,
and sent 12,000 frames. The aim was that a round should cost what its lanes and peers need, whatever the number of shards.

A profile of the lanes (Xeon, 400,000 a second, cores over nine nodes) showed where the difference lay:

| | six shards | one shard |
| --- | ---: | ---: |
| applying entries, and taking requests | 3.7 | 3.0 |
| Raft, and our code around it | 1.9 | 0.9 |
| the system calls of frames | 1.05 | 0.9 |
| ticks | 0.4 | 0.2 |
| outside the lanes: the log's commits | 1.0 | 0.5 |

Six shards do not only mean six logs. They also meant three leaders, each with rounds, frames and syncs of its own.

## Options

1. **Logs that carry several shards.** Every rule of recovery, every move and every snapshot is of one log and one shard. A carrier
   would have to split whenever one of its shards moved. Not built.
2. **Shards that split,** so that a cluster could start with one. A split would meet streams, backlogs, spans, `ONCE` ids, cursors and
   the register of foundings, and existing clusters would gain nothing. Not built.
3. **A Raft of our own,** with no allocation for a message. The library took 0.7 of the lanes' 7.7 cores, so that is the most that this
   could save. Not built.
4. **A round that handles all of a peer's logs as one.** Give each lane one leader. Its round is then one frame to each follower, one
   sync on each member and one frame back, however many logs it carries. Only the entries still go by shards. Chosen.

## What was built

- Where all of a region's shards have the same holders, one node leads them all (`topology.Map.SharesLeader`).
- Where a node's shards go round three leaders, it takes a multiple of three lanes (`node.UsefulLanes`). The deal in turn then gives each
  lane one leader, and the same shards as a lane of each peer, so no frame is handed from one lane to another.
- A round's entries reach the log store together. An idle store used to commit the first log's alone, and the rest waited for two syncs.
- A frame within the region that has nothing urgent waits for the next round's (`peers.Spacing`).
- News of the frontier goes abroad by three links with no machine in common, and not by nine. The refresh, five times a second, still uses all.
  We first used one link, as the figures below did. But one slow machine at either end would then delay all of a region's strong writes.
- A loop that is busy more than half of the time naps, and is not woken ([threads](threads.md)).

The order of leaders is worked out from the map, and is not stored in it. We first changed the rosters themselves. But a founding map is
made from the configuration, so two releases would have given one number to two maps, and a map that is as founded is never planned again,
so existing clusters would have gained nothing.

Cluster clients were sent to each shard's leader, which would have put them all on one node. In a region of three they now go by the rosters.

## Measurements

EPYC, 32 cores, three alternating runs of 6 s, with 60,000 items and users. The host took 2.5 and 3.8 cores in the third pair.

| nine nodes, six shards | before | after |
| --- | --- | --- |
| cores at 20,000 | 7.9, 7.8, 7.8 | 6.3, 6.2, 6.8 |
| cores at 400,000 | 16.2, 15.5, 15.8 | 14.2, 14.0, 14.5 |
| a causal write's p99 there, ms | 14.8, 14.8, 16.3 | 13.3, 11.3, 19.7 |
| a lane is busy: the mean; the most | 87%; 90% | 73%; 84% |
| a node's frames a second; syncs | 4,100; 1,120 | 2,460; 510 |

| twelve nodes, 30 shards each, 10,000 requests a second | four lanes, before | three lanes, after |
| --- | --- | --- |
| cores | 21.5, 21.2, 18.6 (starved by the host) | 13.6, 13.6, 13.7 |
| a node's frames a second | 9,300 | 3,650 |

On the Xeon, in single runs at 400,000, the first, third and fifth changes together took the lanes from 82% to 69%, against 62% with one shard. So they
give two thirds of what shared logs could. With the fourth, a node's frames within the region fell from 2,260 a second to 2,060, in separate runs on the EPYC. The others were timed one by one only in an
earlier prototype, where one leader saved 4% of the CPU, and one sync and one link showed nothing alone.

## What it costs

- The leader's lane is busier than its followers', 84% against about 67%, and it sets the limit.
- A flood of writes to one region has such large rounds that their cost no longer counts, and the leader's extra work does. Loaders with 700-byte values got 70,000 and 84,000
  writes a second, against 86,000 and 99,000 before (Xeon, single runs, with all the other changes of the same day).
- When that machine dies, every shard of the region elects. When another dies, none does.
- Many of the simulator's scripts part one shard from the others by cutting off its leader. With one leader they would test less, so scripts keep
  the leaders spread (`Limits.SpreadLeaders`), as larger regions have them. Half of the random seeds, and all tests of real clusters, run with one.

## What failed

| tried, at 420,000 on the EPYC, switching each second | write p50 / p99, ms |
| --- | --- |
| neither | 5.9 / 16.1 |
| a follower forwards proposals only every 0.6 ms, or with another frame | 5.5 / 14.6, and 4% fewer frames; within the noise |
| each entry reveals only a quarter of the other regions' writes that wait | 5.8 / 15.7 |

We had guessed that the tail came from reveals in lumps. But turns of over 2.5 ms had the same mix of work as all others. They were turns in which
the thread had lost its processor.

Two and three lanes on nine nodes and 32 cores answered more than one at 800,000, but did not lower the tail at 600,000: 19 ms against 21 on the Xeon, and, with two, 33 against 34 on the
EPYC. Threads then waited 16 s a second for processors.

Later, at 520,000 on a busy EPYC host, with only one to nine quiet seconds for each row, none of these moved a write's p99 clearly from 17 to 22 ms:

| tried | what did change |
| --- | --- |
| rounds of 1.3 ms; of 3 ms | 3 ms saved 0.9 of 16 cores, and added up to 1 ms to the median |
| strong rounds of 4 ms; of 16 | a strong write's p50 was 5 to 11 ms lower; 23 to 37 higher |
| the strong logs led by a region's last node, and not by its first | the busiest lane fell from 90% to 88%, and from 57% to 51% at 20,000 |
| the crowded tempo at 20,000 | 6.5 cores for 7.5, but writes took 0.5 ms longer and strong ones 13 |

## A second lane

The trial of two lanes above was wrong, or no longer holds. It had been made on a busy host, at a rate that neither could hold.

A timeline of every turn, sync and collection ([the patch](write-timeline.patch), against 04c2d814) showed what the slowest 2% of writes had waited for, at 400,000 on the EPYC.
Of their 10 to 15 ms, the leader's lane had been computing for 5 to 9, and had lost its processor for 2 to 5. Late syncs added up to 4. One to three in ten fell in a collection, and hardly any median write did.
No lane ever waited long for a lock or a page. So a full lane turns each lost time slice into a queue that it takes several rounds to work off.

These are three alternating runs of 10 s, with 100,000 items and users, and with the timeline on:

| | one lane | two |
| --- | --- | --- |
| a causal write's p99 at 400,000, ms | 10.9, 14.5, 10.4 | 8.6, 8.8, 7.9 |
| at 550,000 | 20.5, 19.6, 18.3 | 14.1, 12.3, 11.3 |
| cores at 400,000 | 13.3 to 13.7 | 18.1 to 18.2 |
| at 550,000 | 15.5 to 15.7 | 19.1 |
| at 200,000, in a later run | 11.2 | 16.7 |
| at 20,000, likewise | 7.5 | 9.2 to 9.6 |

That is a real trade. The figure that counts is the highest rate that holds, and at its own highest rate each answers about as much for a second of CPU. So `tidemark dev` now rounds
a node's share of the cores to the nearest, which gives nine nodes on 32 cores two lanes each. A real machine's lanes are as before. `--lanes 1` is the cheaper cluster for light loads.

**A run of 13 minutes at 400,000 then showed no gain.** Its quiet windows had a write p99 of about 15 ms, as earlier code's long runs had. The disk wrote 245 MiB a second, where it can keep up about 320,
so late syncs were the first suspect. [A later trace](long-runs.md) bore that out, and the second lane stays.

Much of the cost at 200,000 came from each lane choosing its tempo by its own load, so that two kept the light tempo up to twice the rate. The choice now goes by the node's load.

## What is left

An entry still costs each member about 38 µs on the Xeon, most of it in cache misses, and each shard commits the other regions' closed time 200
times a second whether or not it has writes. Only shared logs would end those.

With two lanes, none is over 70% busy at 550,000 on the EPYC. What stands in the way of 600,000 there is that the nodes' threads [wait for processors](threads.md#with-two-lanes), 9 s in each second.
At 20,000, most of the cost is frames, syncs and wake-ups for rounds that carry one write or none, and only slower writes would save them.
