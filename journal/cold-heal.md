# A heal into cold data

## The problem

In [the first run on many machines](where-the-time-goes-first-run.md#the-stall), the data was 20 times the caches. The region that returned from a ten-minute cut stalled for minutes,
and caught up only after a restart with large caches. Its lanes were reading the disk themselves. Such a read takes a millisecond or two, every log on the lane waits for it,
and after a second the lane counts as stopped. Four causes were mended then. This page has the rest.

## How we knew

A trial build tallied the stack of every read of the store that was made in the core. That shows far more than a CPU profile, since such reads mostly wait. It ran in three places.

- **The simulator.** One shard with a cache of 2 MiB takes a span of 16 MB, and more writes to the same keys follow it.
- **Nine processes,** with three shards, `cache_mib = 6`, and 2 ms added to each read in the returning region. They were offered 9,000 requests a second, mostly writes, through a cut of 60 s.
  A first try with spans of 18 MiB showed only 153 such reads. The stall needs spans that are far larger than the megabyte of blocks that each keeps after a lookup.
- **Nine machines** of eight cores, as in the first run. The question for them was whether a region with its own disks and 30 shards takes such a backlog while it serves.
  The processes could not say, since they ran at a thirtieth of the rate on one crowded machine.

## The causes

| cause | remedy | what that gained by itself |
| --- | --- | --- |
| A span's blocks had a fetch of their own, for at most 1,024 keys, and an entry reveals twice as many. A block could also be dropped before its key's rows had come. | One fetch brings a key's rows and its blocks, and folds the key at once. | With the next two, the simulator's 3,236 reads in the core became 1,637, and the processes' 14,221 became 8,148. In a unit test, 1,835 became none. |
| A key that ends its block may go on in the next one. That block was never fetched, and its read was not counted. | The fetch reads on until the key's cells end. | In a unit test, 200 became none. |
| A replica that lags applies the fold's steps faster than it reads blocks ahead. | A step waits for its blocks, and then for their keys. | In a unit test, 2,001 became none. |
| An entry that switches to new spans sends the cursor back to their start. Its keys had been fetched for the old cursor. | The look ahead allows for the switch. | The simulator's 1,637 became none, and the processes' 8,148 became 2,357. |
| That entry also reveals the other stream's waiting writes, and folds them from the new spans. | Their rows and blocks are fetched too. Up to 16 MiB of blocks stay until then. | A unit test made 502 reads with no allowance for the switch, and 100 with none for the blocks. It now makes none. |
| An entry waits for its keys while any fetch ends now and then. That time was counted from an earlier entry's wait, and through the lane's own long events. So one slow event made a log read 2,000 keys itself, which made the next log give up too. | Only the time in which the lane has listened counts as the disk's silence. | Run B below. The first minute no longer had such bursts. |
| The leader proposed a collection again and again during a fold, which refuses it. Every replica first looked up its keys. | None is proposed during a fold. | In run A, such lookups cost a leader 70,000 reads and 13 s of its lanes in under a minute. They were not among the largest in run C. |
| The keys of each batch were fetched as it arrived, even behind a backlog. They were evicted before their turn. | That is done only while few writes are hidden. | In the simulator, 11% and 16% fewer fetches in the same time. The machines did not show a gain. |
| Each waiting request read 256 hidden writes at every tick, only to find that there were too many. | The shard remembers the least token that names too many. | It was a third of a leader's lanes in run C. It was not timed afterwards. |

## On nine machines

They had 30 shards, 2.5 GB each and `cache_mib = 96`, and were offered 252,000 requests a second, to any node. us was cut off for 240 s. Its shoppers went to the others, who also
wrote twice as fast as usual, so the backlog of about 1.6 GiB was that of eight minutes. Then us was offered its 113,000 a second again. **Each column is one run,** on the same cluster, in this order.

| | A: the first four remedies, and the fifth's rows | B: the first six | C: the first eight |
| --- | --- | --- | --- |
| us was within 2 s of the others after | 133 s | 102 s | **273 s, and only once the load had stopped** |
| restarts needed | none | none | none |
| thousands answered a second in us, before its first leap | 14 to 77 | 93 to 114 | 34 to 75 |
| the same, in the last minute | 44 to 59 | 42 to 71 | it never leapt under load |
| time that us's twelve lanes spent in reads of their own | 141 s in 200 | 32 s in 200 | 19 s in 160 |
| wrong answers | none, and 2.4 million keys were read back | none | none |

Run C is no fair trial. All three regions had been restarted in the middle of run B's fold, and eu and ap were still folding when the cut healed. One of us's stores then could not write its spans
fast enough, so that its node twice refused writes for some seconds. That also happened once in run B. In run C three spans were given up, and their streams went by batches, which gained nothing on the load.

## On 36 machines

[The second run](where-the-time-goes.md#the-heal) had all nine remedies. Ten of us's twelve nodes read 1 to 24 keys a second in the core, and the other two 85 and 90. The first run had up to 3,800.
No node was restarted. But two slow machines lost their shards' spans, so the region could not leap, and it caught up only once the load had stopped.

## What is left

This is as of those runs. [A later page](paced-heal.md) takes up the batches before a leap, and the pace of the fold.

**The stall is gone, but a cold heal at full load is still slow. The returning region fails a quarter to a half of its requests meanwhile, and in two runs of four it did not catch up under load.**

- A sender that has given up a span does not try again for that target. One such stream then keeps its whole region from leaping. [That has since been mended](bugs/A400-spans-given-up-for-good.md).
- A region leaps only when its slowest stream is ready. A busy lane merges one span at a time, and only six of them during the cut.
- The streams that are ready go on by batches meanwhile. Whatever has come in batches must be revealed after the next leap, key by key from the disk, and the shard refuses requests until then.
- During the fold, a cold key that is in a span costs a second read. These machines were at their limit without that. At the pace that gives way to clients, the fold of 920 MiB was going to take 15 to 25 minutes. With no load it took about two.
- The core still reads a queue's chunks itself when it starts at a new place. That is rare, but each such read took 20 to 80 ms while Pebble was taking in spans.

## Wrong guesses

- We took the fifth cause for a bound that was too low. Raising it would not have helped, since the blocks of one entry are several times what a span keeps.
- We expected one more cause, and found eight. Each showed only once the larger one before it had gone.
- The remedy for a disk that pauses had been found by reading, and had no test. It did not work in the very case that it was for.
