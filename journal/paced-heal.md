# A heal at the pace of the replicas

## The problem

After [the reads had left the lanes](cold-heal.md), a heal into cold data still failed shoppers, even in regions that were never cut off ([A210](bugs/A210-cold-backlog-stalls-healthy-regions.md)).
Every bound on catching up was in bytes or in milliseconds of a lane, and had been chosen for keys in memory. A write to a key in memory costs 2 µs. One to a cold key cost each of nine replicas a read.

## What was done

| change | what it ends |
| --- | --- |
| A leader proposes steps only a **stint** beyond what it has applied: 256 writes of a stream if the table is cold, 4,096 if not, or those of 50 ms if they are more. | A whole backlog that is committed and not applied. |
| A backlog enters the log only a stint ahead of what shows (`holdsBack`). | A frontier that is 4 MiB ahead of the slowest shard. Also the replay of as much at a leap, during which the shard refuses everything. |
| Once there is a target, every stream that is more than a stint behind it goes by span. | The same replay, of up to 7,500 writes in each short stream. |
| A cold backlog that is over 5 s old is worth a leap from 1,875 writes in a stream, and not from 30,000. | Replays of up to 30,000 reads in each of a node's 12 to 60 streams. |
| A fold's step has a stint of rows. Beside any clients, a lane's folds take turns, and get a third to a fifteenth of the time by what their steps took, on the followers too. | A fold that took all of a machine that did not count as busy. |
| A drain waits for up to 3 s for the followers that a commit needs, even if they are unwell. | Two slow followers that fell 8 MiB behind, took no more entries, and so stopped the clients' writes. |
| A log waits for its keys for eight times as long as a write to the disk takes. | A log that gave up after 40 ms on a swamped disk, and read its keys in the lane. This was found by reading. |
| During a fold, no further small leap follows one that gained little. | A leap that takes 5 s, for ever followed by another. This was only reasoned. |

None changes what an entry does, so all hold at version 5.

## What the hardware needs

Ten minutes at 10,000 requests a second leave the returning region 350,000 writes, which merge to 34 MiB of spans on each node.

| way | work for one replica before the writes show | least time |
| --- | --- | --- |
| replay | Up to 350,000 fetches. One cost 26 µs in the readers, and about 40 more in the lane. | 20 s of a core, and five times that on a slow machine |
| leap | 34 MiB to store, at 7 ms for each. The senders' merges, 0.3 s for the target to settle, and a few round trips. | about 1 s, and 2 on a slow machine |

**So the bottleneck was that no leap was tried.** No stream had 30,000 writes, though a node had twelve times that.

## The results

Each cut makes ten minutes' writes, with data about 20 times the caches. The generator checks each answer, and found none wrong. It did not audit the counts.
"Failed" counts weaker requests that stayed in their region. A slow machine runs for 10 ms in every 50.

    scripts/benchmarks catch-up --peak 10000 --flash 100 --cache-mib 5 --read-delay 500us --dev-flags='--shards 12' \
        --calm-seconds 1 --prepare-seconds 3 --cut-seconds 33 --cut-speed 20 --after-seconds 16 \
        --flags='--skip-books --items 70000 --users 70000 --zipf 0.7 --tick 1ms'    # and --slow-machines 2 --stop-writes

The first table is from a quiet 32-core machine, on which each cluster had 16 cores. **Its folders were in memory,** with the delay in place of nine disks, so it says nothing of syncs or of writing spans.
The later commit also has [loans](loans.md) and other work of the same day.

| | abd96a35, one run | 89d20f1c, three runs |
| --- | ---: | ---: |
| load on: every level works everywhere after, s | 13.8 | 2.1; 2.1; 2.3 |
| failed | 1,037 | 0; 0; 0 |
| the worst second's causal p99, ms (7 or 8 before the cut) | 2,007 | 141; 152; 183 |
| writes stopped, and two slow machines: every node has the last writes after, s | it had not ended when its time ran out | 3.5; 4.5; 3.4 |

The second is from four crowded cores and one real disk, with six shards, 2,500 requests a second, `cache_mib = 4` and a delay of 1 ms.

| | abd96a35, one run | the last row below, three runs |
| --- | ---: | ---: |
| load on: every level works everywhere after, s | 26.9, once the load had stopped | 5.3; 3.8; 6.0 |
| failed, in the regions that were not cut off; in the other | 568; 1,007 | none in any |
| writes stopped, and two slow machines: every node has the last writes after, s | 50.2 | 6.0; 3.5; 3.3 |

Each row here is one run of that scene with the load on, and adds to the one above. The machine's load varied, so only large differences count.

| code | every level worked after, s | failed, in the regions that were not cut off; in the other |
| --- | ---: | ---: |
| stints, and the hold on a backlog | 26.5 | 0; 186 |
| cold backlogs leap sooner | first at 5.2, and for good at 20.9, when the fold ended | 2; 144 |
| folds take turns by their time | 5.2 | 0; 0 |
| one share for all of a lane's folds, with a delay of 4 ms | 4.2 | 0; 0 |

## What went wrong on the way

- **An early leap alone only moved the failures into the fold,** which ran flat out on a node that did not count as busy.
- **The first turns kept a least speed for each shard,** of a step every 500 ms, and each span read 128 KiB of keys ahead. We ran that on the quiet machine's one real disk, at 20,000 a second, which the cut's writes had already
  swamped: commits took 25 ms before the heal. Nine replicas of twelve shards then kept it swamped, leaders changed over 400 times, and the heal ended only after the load, at 26.6 s against 31.7 before. With two slow machines it was 33.2.
  The least speed and most of the read-ahead were taken out. **That scene has not been run again.**
- **A leader took its log for idle when all of the clients were at its followers.** A script with two slow followers found that.
- **Batches that are held back first counted as being committed,** so that a lost part of a span would never have been sent again. That was found by reading, and has no test.

## What is left

- None of this has run on many machines, nor with spans of hundreds of mebibytes on a node.
- With the load on and two slow machines in a region of three, those machines' own clients failed 71 and 303 times in 40 s, on the crowded cores. That was before the last row above.
  In one run of 89d20f1c none failed in 25 s, every level worked after 5.7 s, and the audit of the counts passed.
- Beside clients a fold now takes minutes where it took seconds. Meanwhile a cold key that is in a span costs a second read, tombstones are not collected, erasure waits, and `CHANGES` gives the span's keys only as they are folded.
  A fold hurries for a repair, for a long leap, and for a key that has run out of room. It does not for the rest.
- A step is 256 rows however long a read takes. With reads of 180 ms on both followers, a write there can still time out.
- A busy lane still merges one span at a time, and merges early only from 30,000 writes. The core still reads a queue's chunk itself when it starts at a new place.

## Options that were not built

- **Cap what a shard reports to the frontier, and take in the whole window.** That keeps more writes in two regions. But a stream that has been received past the target cannot use its span, so the leap would need a new form of switch.
  Instead the hold ends after 2 s without progress, unless a leap is awaited.
- **A stint of writes alone.** Each step of the majority waits for word from the third region. A stream with over 256 writes in that time would never have gained, so a stint is also a stretch of time.
- **Let a follower that is behind in applying go on taking entries.** It would have to read them back from its disk, and two followers that cannot keep up with the clients should slow them down. So only the background work gives way.
