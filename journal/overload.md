# Refusing work at the door

**Problem.** At twice what a cluster could take, most failures were `UNKNOWN`, `NOQUORUM` or silence, and few `OVERLOADED`. Each log refused
writes once its own took a third of their timeout, but by then leaders were changing, so nothing was applied and nothing was measured.

A node now refuses all that it cannot answer at once while it has more than 256 requests in progress *and* its local writes are taking
over 250 ms. Either alone is normal: a flash sale is a crowd, and a slow disk is slow. Measured once each, on nine nodes held to six cores:

| offered 120,000 ops/s for 12 s | answered each second | `OVERLOADED` | `UNKNOWN` | `NOQUORUM` | no reply in 3 s |
| --- | --- | --- | --- | --- | --- |
| each log for itself | 69,000 | 294 | 3,524 | 3,493 | 6,482 |
| the node as a whole too | 115,000 | 51,321 | 1,244 | 235 | 0 |

Since then the slowness must also have lasted half a second, because the writes that one hiccup held up had a node refuse those that followed.
The table has not been measured again.

**Rejected, by reasoning.** Refusing reads that are in the cache: the refusal costs as much as the answer. Judging by how late timers
run: one pause would then refuse the burst that follows it.

Starved nodes still call themselves unwell and pass leadership round, dozens of times in such a run.

## Holding the queues short

**Problem.** The rule above only kept a node from dying. Offered twice its capacity, a cluster answered writes after a second or more, and left thousands
in doubt. On one core, a flood of `RESERVE` collapsed from about 1,000 answers a second to under 100, because all the work went to requests that had run out of time.

| option | result |
| --- | --- |
| A lower fixed threshold, always in force. | Reasoned: it refuses a client with a long pipeline, and everybody during a failover. |
| A limit that follows the rate of answers. | Reasoned: beside a slow disk it falls to its least and stays there, since the refusals keep it closed. |
| A throttle for each shard and kind, which closes only once answers have been slow, and then aims at a margin above their time with no queue (`core/throttle`). | It ended the collapse: 1,000 to 1,200 a second on that core, with none in doubt. But for the shop on eight cores it changed almost nothing. |
| **That, with refusals in the server, and word of a flood shared among all of a node's throttles.** | Chosen. |

**The wrong guess** was that the queue is in the core. Most of it was in the clients' sockets, since a connection is not read past 1,024 open requests.
And throttles that stayed open took whatever the closed ones gave up. So the server refuses a connection that has not been emptied for 30 ms, before it checks the token (`server/flood.go`).
It cannot tell a flood from one client that loads data as fast as it can, so a flood takes four connections, or a core that is refusing anyway.

A first trigger needed only two slow answers in a row, and refused 9% of a closed loop of 30 KB writes for no gain. It now needs 32.

`scripts/benchmarks overload` ran three times each way, alternately, with nine nodes on 12 EPYC cores and the generator on the other 20. The figures are for the fourth to
seventh second of each flood. A p99 is the range of those seconds over all three runs, in milliseconds. The throttles and the server's part were not timed singly.

| flood, offered a second | answered a second, before; after | p99 before | p99 after | in doubt, before; after |
| --- | --- | --- | --- | --- |
| the shop, 1,400,000 | 560,000 to 589,000; 585,000 to 679,000 | reads 381 to 827, writes 770 to 1,589, strong about 2,000 | reads 137 to 293, writes 242 to 432, strong 618 to 1,081 | 708 to 4,807; 0 |
| reads, 3,600,000 | 1,866,000 to 1,998,000; 1,633,000 to 1,912,000 | 146 to 258 | 75 to 113 | |
| writes, 300,000 | 158,000 to 175,000; 101,000 to 127,000 | 819 to 1,237 | 110 to 169 | 0; 0 |
| `RESERVE` of one key, 80,000 | 32,000 to 35,000; 32,000 to 38,000 | 946 to 2,089 | 311 to 721 | 987 to 14,945; 0 |
| `INCR` of one key, 600,000 | 267,000 to 309,000; 201,000 to 234,000 | 2,179 to 2,949 | 1,925 to 2,343 | 0; 0 |

The cluster was healthy within 2.1 s of each flood's end, against 3.2. The generator shed part of the first two floods and the last by itself, since it has only so many users, so less than that reached the nodes.

**What is left.** The aim was a p99 under 100 ms, and only reads come near it. The nodes refuse just enough to keep up, so the cores stay full, and nine processes then wait for each other's
turns on them. Writes lose a quarter of their best rate, which came from very large batches. The flood of one count gained nothing. It has one thread and one connection
for each node, so the queue is probably in the generator, but that was not checked.

A flood at first began after 250 ms of unread input on four connections. Six loaders that each sent 1,000 writes and waited for them were then refused 2,817 times, where the
release before had refused none. It now takes a second. The floods above were measured with the shorter time.

## A second look

The aim is still missed. A build whose limits could be set at run time took two floods of 10 s on 12 EPYC cores, once for each row. The ranges are of the last seven seconds.
The flood of writes was 400,000 a second, on four connections from each thread to each node.

| | the shop: thousands answered; read p99; write p99 | writes: thousands answered; causal write p99 |
| --- | --- | --- |
| the usual limits | 617 to 791; 336 to 518; 737 to 1,319 | 134 to 202; 385 to 791 |
| throttles close at 80 ms, and not 250 | 792 to 843; 173 to 295; 299 to 799 | 140 to 189; 285 to 528 |
| that, with a margin of 40 ms, and not 25 | 816 to 901; 186 to 461; 336 to 1,028 | 130 to 158; 261 to 541 |

- **The least busy region never closes its throttles.** In a run of 17 s, a node of `ap` had hundreds of writes in progress for one shard throughout, while `us` was down to eight, and had to apply them all. Closing at 80 ms
  is the best of the rows. A form of it was [taken later](#closing-on-a-standing-queue).
- **A flood on two connections a node closes nothing.** Each may have 1,024 requests open, which the core answers in time, and the rest wait for a second in the sockets. The server takes that for a loader. The
  benchmark's flood of writes had become such a one, and now has more connections.
- **The lanes are starved.** In the shop's flood a leader's lane got half a core, and its clients' loop the other half, since a server refuses only enough to keep up. Leaders handed over 40 to 100 times in each pair of floods.
- **A quota for starved nodes lost.** While writes were slow, a lane was busy and threads waited for processors, the server cut the rate at which it took any request ([the patch](overload-quota.patch)). In one run the shop fell to about
  400,000 answers a second, and the write p99 was still 197 to 557. The regions that were not yet refusing took what the others gave up. A second trial, with throttles that closed at 80 ms, ended without a result, and we did not learn why.

## Closing on a standing queue

**A fixed 80 ms was wrong.** The same figure caps what a throttle learns as its time with no queue. So beside a disk that takes 120 ms it never opened again, and
`TestADelayThatIsNoQueueStopsRefusalsInTheEnd` had 44,438 of 45,038 requests refused. The bound is therefore 75 ms above that learnt time, and the old one of 250 ms stays beside it.

`scripts/benchmarks overload --floods shop,writes` gave these figures. The ranges are of the fourth to seventh second, in milliseconds. The EPYC's runs alternated, two each way. The last two rows are one run each, on a Xeon.

| a throttle closes | the shop: thousands answered; read p99; write p99; in doubt | writes: thousands answered; p99 |
| --- | --- | --- |
| EPYC, at 250 ms | 746 and 787; 276 to 389; 532 to 1,098; 3,525 and 1,965 | 136 and 147; 157 to 561 |
| EPYC, also at 75 ms above its base, for 0.4 s | 967 and 883; 114 to 242; 199 to 500; none | 127 and 136; 100 to 150 |
| Xeon, at 250 ms | 728; 301 to 379; 492 to 918; 3,016 | 106; 338 to 518 |
| **Xeon, also at 75 ms above its base, for 1 s** | 880; 120 to 208; 291 to 434; 236 | 126; 212 to 256 |

Every cluster was healthy within 1.7 s of a flood's end. The generator shed 3.1 to 3.5 million of the shop's requests by itself under the old rule, and under one million with the new.

**The cost** was looked for with the rule of 0.4 s, which refuses sooner than the one that was taken.

- Bench's load had no refusal in three runs, and took as long as before.
- One connection that kept 1,024 writes of 4 KB open, each for about 150 ms, had none either. Nor had a plain pipeline.
- A restore's writes pass no throttle, and an import repeats what is refused. Neither was run for this.
- In [a heal](heal.md#the-regression-was-in-pebble), seconds with a p99 of up to 297 ms refused nobody who had stayed. Then the disk stalled, writes took over a second, and 50,779 such requests failed.
  The old rule would have closed too, but no run with it met such a stall, so we cannot say how many it would have refused.

Because of that last doubt, the shorter queue must stand for a whole second. A flood lasts longer, and a hiccup at the peak should not.

**The aim of a p99 under 100 ms is still missed,** by two to four times. Nothing was done about the starved lanes.

## A cut is a trial

**Problem.** A throttle knew a queue only by latency. So [a delay of 100 ms closed it](bugs/V16-delay-taken-for-a-flood.md), and [one of 300 ms kept it closed](bugs/V15-throttle-never-reopened.md).

A queue gets shorter when fewer requests are let in, and a delay does not. So a throttle now compares the latency before and after it has halved its limit. We tried each form in a model of three nodes with
one or twelve throttles each, which share a queue (`grid_test.go`). It runs both kinds of throttle, with delays of up to a second, and loads of a tenth of capacity to twice it.

| form | what the model or the real case showed |
| --- | --- |
| Open whenever the latency has not fallen for 2 s. | In a flood beside a delay, the queue reached 4.4 s. A queue that is still growing hides what a cut has gained. |
| Start the trial again while the latency rises. | Floods were shed. But with a delay of about the margin, the limit stayed just short of the load. It now grows by at least a quarter whenever answers are within the margin. |
| Compare with the mean at the moment of closing. | That mean is of old requests, so a growing queue, once halved, looked unchanged. The requests that were in progress at the cut are the measure now. |
| One brief trial, undone by any slow mean. | On real processes, a hiccup undid it in one run of three, and 35% were refused. |
| Believe a trial for good. | A throttle that others squeeze takes their queue for a delay, and squeezes them in turn. With no delay at all, the queue went from 40 to 190 ms in 15 s, and kept rising. |
| **Forget all trials together, every ten seconds of a flood.** | Chosen. Over 90 s at twice the capacity, the local queue stayed at 36 ms with 30 µs of work for each request, 40 to 140 with 100 µs, and 110 to 190 with 300 µs. |

The moment is taken from the wall clock, so that nodes need no message for it. Nodes whose clocks differ by seconds cut at different times, which drains the queue less.

**A long timeout** used to multiply a throttle's limit. Such requests then held every place, and their latency was divided down so as not to count. They now [wait outside](bugs/V18-patient-requests-starved-the-rest.md), in a line that is at least as long.

**Real floods are less tidy than the model.** Nine nodes on one core were offered 9,500 strong writes a second for 25 s, on a crowded machine. From the fifth second on, a second's median was 200 to 900 ms
under the release before, with one of 1.8 s. The form above answered more, but at 600 to 2,000 ms: starved nodes are slow whatever one throttle does, and requests that run out of time all take equally long. So now:

- A throttle that closes on a growing queue has no brief trial, and cuts by Little's law at once.
- A round in which requests ran out of time shows nothing, and a long trial needs two rounds.
- While a lane waits over 20 ms for its turns, a trial raises the base only as far as it used to, and opens nothing. Beside a lagging link, that wait was 6 to 14 ms.

In the model that costs a flood beside a delay of a second some of its rate: 52 to 65% of capacity is used, where over 70% was.

The floods of the tables above have not been measured again.
