# Judging a slow machine

## The problem

On [36 machines](where-the-time-goes.md) the slowest one set the ceiling. A node was well if any one round trip in 400 ms took under 60 ms, which says nothing of its work.
So a leader [on a thin link](bugs/A211-leader-on-a-thin-link.md), or [short of processor time](bugs/N18-starved-leader.md), kept its leads or took them back every few seconds.
The same rule had the opposite fault too: a leader whose lane was merely full handed over, to a neighbour whose lane then filled.

## The rule

A machine is slow if its work waits, **and** its neighbours clearly do better with the same work (`peers/slowness.go`). Evidence is weighed ten times a second, and a pause counts as one period however long it is.

| what | its work waits | its neighbours do better | verdict after |
| --- | --- | --- | --- |
| processors | A lane has work for 60% of the time. | Most get over twice as much processor time for each second of their lanes' work. | 1 s |
| disk | A write to the log takes over 25 ms. | Most take under a quarter as long. | 2 s |
| link | Its frames come 25 ms late on average, and no lane is full. | The log's third member answers in a quarter of that. | 2 s |
| link | They come 250 ms late, or a second if a lane is full. | The same. | 0.5 s |

A slow machine is `Unwell`, so all that was built on that follows: it hands over, `status` names it, and forwarded requests avoid it. After a second it is also left out of the routes for clients,
and answers `MOVED` in place of a refusal to those that have shown themselves to be cluster clients.

The older rules remain for trouble that is sudden: a write or a lane that has stalled for 250 ms, or no prompt ping for 400. We had hoped to replace them, but they act before any comparison could,
and when there is nobody left to compare with. They no longer move the leads for a mere hiccup:

- A leader whose lane is full, but which gets its share of the processors, is excused its late pings.
- In its first second of trouble, a leader hands over only to a member that has had none lately. Under load it hands over to nobody.
- Under load, a leader stays for a minute before it gives way to one that is merely preferred.

## Options

**For processors**

1. *How late a lane is, or how busy.* A leader is always busier than its followers, and at the region's limit it alone is late. The leads would go round. Not built.
2. *Throttles that are closed at the leader only,* as the tester suggested. That is also true of every overloaded region. Not built.
3. *Commands applied in a second of work.* A busy lane has longer rounds, so a command costs it several times less than it costs an idle one. Not built.
4. *Processor time got, over the time for which the lanes had work.* Chosen. It hardly moves with the load, and shows a quota, a hypervisor and another process alike.
   Nine nodes on three cores had 30 to 60% each, leaders about a quarter less than followers. One that was stopped for four fifths of the time had 7 to 20%.
   It misses a processor that runs slowly all the time, and steal that the guest's kernel books as the process's own time.

**For links**

1. *No excuse for a leader whose neighbours answer each other.* It would then hand over, but that word waits behind its queue. At a fifth of the rate, a second's queue takes four to empty.
2. *Followers replace it.* Chosen (`consensus/trailing.go`). They need nothing from the slow link, and Raft's pre-vote already asks whether both agree. It needs no new message.

A thin link can carry a follower's traffic and not a leader's, so nothing but another try shows whether it has been mended. A leader that was replaced under load is therefore **benched**: it is not preferred for a minute,
then for four, then for sixteen. The next leader is not challenged [until it has carried the load](bugs/A406-second-slow-leader.md). So if every link is too thin, the leads move once.

## What failed

- We first benched a leader only if it trailed as its term ended. On processes it had stepped down for want of answers just before the verdict, and had its leads back 3 s after the link was mended. A verdict within 3 s now counts.
- The slow node handed its strong logs to its neighbour, behind the regional log's queue. Strong writes stopped for 5 s. It now passes over a member to which its way is clogged, so the logs go abroad for two seconds.
- In a region of twelve, machines that seldom talked to the slow one sent it writes for 4 s, since its leaders' word that it was slow had yet to reach it. It now also blames itself when both other members of a log answer very late.
- Nodes that do not hold a shard believed a slow leader's word that it was well, which was as late as its other frames.
- On nine real machines, one follower lost three of its eight cores. All its routed clients went to the next holder, which was the leader: 47,000 requests a second, against 22,000 at the third.
  They are now split evenly. The two sound machines then passed the leads back and forth every few seconds, for stalls of a lane or of the log. That led to the last two rules above, which have not been run on separate machines.

## Measurements

Nine processes on three crowded cores, with the clients at the two sound machines of `us`. The first table has single runs.

| the leader | before | after |
| --- | --- | --- |
| stopped for 88% of every 20 ms, 5,000 requests a second | It kept its leads, and `status` said `Healthy`. | One handover, and `status` named it. |
| stopped for 90%, 9,500 a second | It took its leads back 7 times in 21 s. | It lost them once. |
| held to 20 Mbit/s, 2,000 a second | No answers, in the tester's runs. | No request failed. The slowest took 1.5 s. |
| held to 100 Mbit/s by the kernel, about four fifths of its need | 19% were refused for good, and `status` said `Healthy`. | 213 were refused in the first 3 s, and 48 after them. |

The aim was that no request fails from 3 s after the fault. These are three runs each, of 18 s, with 1,000 to 6,000 causal requests a second and 30 strong ones.
In all twelve, `status` named the machine and `CLUSTER SLOTS` left it out.

| region | the leader | failed in the first 3 s | failed later | slowest causal request later, ms |
| --- | --- | --- | --- | --- |
| three | stopped for 80% of every 20 ms, on one core | 0, 0, 0 | 0, 0, 0 | 135, 381, 222 |
| five | the same | 0, 0, 0 | 0, 0, 0 | 347, 235, 220 |
| three | held to 10 Mbit/s | 0, 0, 0 | 0, 0, 0 | 119, 207, 139 |
| five | held to 5 Mbit/s | 6, 0, 2 | 0, 0, 0 | 180, 298, 258 |

Regions of twelve were tried only in the simulator, with a thin link.

On a quiet 32-core machine, nine nodes took 300,000 requests a second by `--route-by-shard`, while the leader of `us` was stopped for 16 ms of every 20. These are three alternating runs of 8 s,
from 4 s after the fault, with no other change between the builds. They include the slow machine's own clients.

| | before | after |
| --- | --- | --- |
| failed | 1,710, 0, 0 | 0, 0, 0 |
| a causal read's p99, ms | 84, 42, 41 | 2, 2, 2 |
| a causal write's p99, ms | 239, 88, 82 | 7, 8, 6 |
| then 1,300,000 a second for 9 s, with no fault: elections | 0, 0, 0 | 0, 0, 0 |
| and millions refused or failed | 3.4, 3.0, 2.3 | 2.9, 2.6, 2.1 |

For the opposite fault, nine nodes on three cores and one busy disk were loaded with data as fast as they could take it. That takes about 17 s. These are three runs each, beside other work that varied.

| | handovers |
| --- | --- |
| with the comparisons alone | 78, 100, 60 |
| and only to a member that has had no trouble | 57, 54, 86 |
| and none for a hiccup under load | 6, 23, 36 |

## What it costs

Three bytes in each frame from version 6, a reading of the clock in each turn of a lane, and one `getrusage` four times a second.
In a large region, a benched machine's neighbours lead its shards for up to sixteen minutes after its link has been mended.

## What is left

- A leader [whose way abroad alone is thin](bugs/A300-leader-with-a-thin-way-abroad.md) keeps its leads.
- A machine that keeps over half of its processors, or one of two slow machines in a region of three, is not found slow.
- A client of one node, or one that neither refreshes its routes nor sends `READONLY`, stays with a slow machine.
- A slow machine still applies every write of its shards.
