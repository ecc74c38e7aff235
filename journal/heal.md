# A heal that shoppers do not notice

## The problem

With [spans and a pace](spans.md#a-pace-for-the-shoppers-sake), two minutes' writes at 400,000 requests a second healed in 14 s. But the worst second's causal p99 was 387 ms,
and 13,500 strong requests in the returning region waited for 2 s and then failed. The lanes were full, so we expected that the work would have to leave them.

## What the work costs

We gave each turn of a lane a profiler's label, logged the turns of over 5 ms, and added up the samples of the long ones by cause. The runs were

    scripts/benchmarks catch-up --peak 400000 --calm-seconds 1 --cut-seconds 26 --cut-speed 3 --after-seconds 16 \
        --flags="--skip-books --items 100000 --users 100000" --profiles FOLDER

with the rush ended 4 s before the heal, on 32 Xeon cores. That leaves 2.4 million writes, and 106 MiB of spans for each node of `ap`.

| work on a leader's lane | measured | for a ten-minute cut, in `ap` |
| --- | --- | --- |
| sending a span | 3 ms a MiB, most of it in growing frames into fresh memory | 1 s |
| checking, logging and storing one | 7 ms a MiB, in about ten copies | 3.5 s |
| the cursor's fold | 14 ms a MiB, but several times that where rows are small | 7 s, which nobody waits for |
| keys that reads fold on demand | 6% of the lane, for a few seconds | |
| revealing what was written meanwhile | 6 to 8 µs a write during a fold, against 2 | 0.3 s after a short leap |

So a heal needs about 5 s of a lane before it can end, and 15 s leave room for that. (The disk is [another matter](#ten-minutes).) **The cause was not the sum, but the lumps.** Every bound was for one stream or one log, a lane has
twelve streams and twelve logs, and they all began together. One turn sent 48 parts, or revealed 12,000 writes, or folded six steps of 1,500 keys. Such turns took 50 to 150 ms, and a write passes through five.

## What was done

| change | the lump that it ends |
| --- | --- |
| On a busy lane all kinds of catching up take turns, and get a third of the time (`stream/turns.go`). | Twelve chunks in one turn, and a pace that slowed down only once writes had been slow. |
| A busy receiver cuts each batch of a backlog in eight. What arrives during a drain is paced with it. | The frontier moved by a chunk of every shard at once, and again by the whole last second. |
| A fold's step is sized by its rows. | 64 KiB of counts took ten times as long as 64 KiB of listings. |
| A span's window opens slowly. Relayed batches rest for a region that has just returned. | Its first second brought 48 MiB of spans, and batches that the spans made useless. |
| A returning node's strong logs share one small budget from the first entry. | They counted as current for five heartbeats, and each took a whole budget. |
| Large frames keep their storage, and queued ones are copied to pooled pieces. A span's block is copied once and not twice. | Page faults and collections. |
| A write to a key that has been folded is spliced, as it is with no span. | |
| A strong call that would wait in vain for a leap is refused at once (`replica/returning.go`). | Thousands of waiting calls, which took 6% of the lane, and hundreds of writes in doubt. |

Each row of the next table is one run, and adds to the one above. The changes within a row were not timed singly. The host took 4 cores in the first run, and none in the others.

| code | every level worked after | the causal p99 of the first nine seconds, ms | strong writes in doubt |
| --- | ---: | --- | ---: |
| before | 14.7 s | 236, 281, 154, 73, 108, 216, 202, 90, 70, and later 340 | 849 |
| turns, steps by rows, fewer copies, splices and refusals | 8.3 s | 210, 133, 59, 91, 174, 51, 62, 54, 155 | 6 |
| pieces, the slow window, resting relays and the shared budget | 6.8 s | 87, 73, 174, 55, 71, 61, 232, 19, 23 | 16 |

The two peaks of the last row were the ends of drains, which were then paced too. That has had no run of its own.

On nine machines with cold data, thirty merges ran at once in the pool that fetches keys, and the majority answered a sixth of its requests for 20 s. Merges now use the pool for scans,
and a busy lane runs one at a time. That has not been tried on those machines.

## Ten minutes

**The aim is missed, and by far.** One run of `catch-up --peak 400000 --calm-seconds 5 --after-seconds 40` on a quiet EPYC, with two lanes a node, left 21.7 million writes. No answer was wrong.
Every level worked after 54 s, which was 14 s after the load had stopped. The worst second's causal p99 was 2,179 ms, and over 126,000 weaker requests were refused in their own regions.
The earlier code took 22 s on a Xeon, and is compared on this machine below.

| seconds after the heal | the one disk wrote, MiB/s | a commit took, ms | a second's causal p99, ms |
| --- | --- | --- | --- |
| in the cut | 190 to 490 | 1 to 3 at its end | |
| 0 to 11 | 570 to 1,000 | 2 to 13 | 56 to 211 |
| 12 to 30 | 340 to 500, near its limit once the burst is spent | 16 to 53, and once 483 | 144 to 1,343, and later up to 2,179 |

The busiest lanes were 40 to 85% busy in those first seconds, so **the limit has moved to the disk.** A node of `ap` had 669 MiB of spans. If the others had two thirds of that, the nine nodes store 4.5 GiB, and write it twice: to the
log and to a checkpoint. With the strong logs' snapshots and the clients' own writes, that is more than the disk's burst of 10 GiB, before any compaction. In the short runs the disk wrote three times the spans' size while they
arrived, and almost four times more in the fold. Once it was slow, leaders changed over 200 times, and some merged again. No pace can give both 15 s and quick commits there.

The next step is still to write each block once, and outside Pebble. Nine machines would also have nine disks.

Two changes came from a shorter run that met the same limit, and are in the run above. A fold pauses for longer while a quarter of the writes take twice their usual time. And throttles did not take the wait for a sync for a queue ([the patch](heal-disk-delay.patch)).
The second was then taken out: it lets in a crowd that `TestACrowdIsRefusedOnlyWhileWritesAreSlow` wants refused, and the run showed no gain from it. Both were also in the [trials of floods](overload.md#a-second-look).

The run also had hundreds of thousands of failures in its first seconds, which we put down to the generator. Its spare connections had been silent through the cut, the nodes close such a one when it brings
a write with an id, and the generator then took them for down. It now closes idle connections, as the clients do. The next runs had no such failures.

**The last release heals sooner.** These are one run each on the EPYC, with the same command and the mended generator. The new code ran second on the same disk, which may have cost it, but its earlier run took 54 s.
So we take it for a regression, and have not traced it. The changes of leader are the first lead. Neither healed before the load stopped, at 40 s, and no answer was wrong.

| | 18d0064d | 42d44817 |
| --- | ---: | ---: |
| every level worked after, s | 43.9 | 62.2 |
| weaker requests that failed in their own regions | 7,929 | 12,371 |
| the worst second's causal p99, ms | 1,532 | 893 |
| changes of leader | 50 | 205 |

## What failed, and what was not built

- **Revealing by a stride.** Each entry moved its shard on by six times the round's length, at most. It changed little: any write or publication whose past is near the node's frontier
  has its shard reveal all of that at once. Only a frontier that moves in small steps helps, so the batches are cut.
- **Refusing every strong call with under 5 s while a leap is awaited.** On a quiet cluster the leap often comes sooner, and a script showed calls refused that would have been served. The rule now goes by the leap's length.
- **Folding in the background before the leap** was not built. Keys that are folded on demand were never the largest part of a long turn, and the leap would have had to wait for the whole fold.
- A run after a long rush had commits of 13 ms from the heal on, since the one disk of all nine nodes had spent its burst. No pace of the lanes mends that.
