# A heal at the pace of the replicas

## The problem

After [the reads had left the lanes](cold-heal.md), a heal into cold data still failed shoppers, even in regions that were never cut off ([A210](bugs/A210-cold-backlog-stalls-healthy-regions.md)).
Every bound on catching up was in bytes or in milliseconds of a lane, and had been chosen for keys in memory. A write to such a key costs 2 µs. One to a cold key costs each of nine replicas a read.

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

## Options that were not built

- **Cap what a shard reports to the frontier, and take in the whole window.** That keeps more writes in two regions. But a stream that has been received past the target cannot use its span, so the leap would need a new form of switch.
  Instead the hold ends after 2 s without progress, unless a leap is awaited.
- **A stint of writes alone.** Each step of the majority waits for word from the third region. A stream with over 256 writes in that time would never have gained, so a stint is also a stretch of time.
- **Let a follower that is behind in applying go on taking entries.** It would have to read them back from its disk, and two followers that cannot keep up with the clients should slow them down. So only the background work gives way.
