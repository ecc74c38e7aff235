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

Nine machines would also have nine disks.

Two changes came from a shorter run that met the same limit, and are in the run above. A fold pauses for longer while a quarter of the writes take twice their usual time. And throttles did not take the wait for a sync for a queue ([the patch](heal-disk-delay.patch)).
The second was then taken out: it lets in a crowd that `TestACrowdIsRefusedOnlyWhileWritesAreSlow` wants refused, and the run showed no gain from it. Both were also in the [trials of floods](overload.md#a-second-look).

The run also had hundreds of thousands of failures in its first seconds, which we put down to the generator. Its spare connections had been silent through the cut, the nodes close such a one when it brings
a write with an id, and the generator then took them for down. It now closes idle connections, as the clients do. The next runs had no such failures.

**The last release heals sooner.** These are one run each on the EPYC, with the same command and the mended generator. The new code ran second on the same disk, which may have cost it, but its earlier run took 54 s.
It was a regression, whose cause is [below](#the-regression-was-in-pebble). Neither healed before the load stopped, at 40 s, and no answer was wrong.

| | 18d0064d | 42d44817 |
| --- | ---: | ---: |
| every level worked after, s | 43.9 | 62.2 |
| weaker requests that failed in their own regions | 7,929 | 12,371 |
| the worst second's causal p99, ms | 1,532 | 893 |
| changes of leader | 50 | 205 |

## The regression was in Pebble

We suspected the changes of leader, the slower pace and the two lanes. **The cause was none of those, and the changes of leader were only its effect.** A shorter trial makes about six minutes' writes, 13 million in all:

    scripts/benchmarks catch-up --peak 400000 --calm-seconds 2 --prepare-seconds 4 --cut-seconds 128 --cut-speed 3 \
        --after-seconds 36 --flags=--skip-books

Beside it we read the size of every file once a second, and added up the growth by kind. Each row is one run on the EPYC. The last two had 32 s of load after the heal.

| code | Pebble's tables grew, MiB/s: in the cut; in the heal's first 15 s | every level worked after | worst second's causal p99 | failed, of weaker requests that stayed | changes of leader in the heal |
| --- | --- | ---: | ---: | ---: | ---: |
| the last release, 18d0064d, whose tables also hold the keys | 115 to 169; 178 to 323 | 25.9 s | 436 ms | 0 | 8 |
| 3bdac738 | 160 to 224; 180 to 561 | never: `ap` had 263 of 420 MiB after 45 s, and the trial was ended | | | hundreds, from the cut on |
| the same, with its folders in memory | 162 to 311; 242 to 925 | 18.9 s | 336 ms | 0 | 0 |
| mended | 67 to 77; 82 to 191 | 26.9 s | 256 ms | 0 | 0 |
| mended, with [throttles that close sooner](overload.md#closing-on-a-standing-queue) than those released | 76 to 91; 68 to 124 | 34.4 s | 1,393 ms | **50,779** | 18 |

The run in memory cleared the pace and the lanes. It also showed that Pebble wrote far more than before, though [the keys had left it](sorted-runs.md).

**A checkpoint's rows are ingested as one table, and that table had come to hold the catalog of runs too.** The catalog's keys sort last, so the table reached across every later log. Before, the
tables of twelve logs lay side by side in one sublevel. Now each made a sublevel of its own, so there were 24 after ten seconds and not after two minutes, and each compaction rewrote the whole base level.
Nine tenths of those bytes were backlogs and spans, which are written in order and never changed.

We recorded all that one node gave to Pebble, and replayed it into stores with each remedy. The first column of figures is the record itself, of 67 s. The second is 20 s of its cut, repeated
for 140 s with rising keys. That part happens to have no small batches, and so no flushes.

| where tables end | MiB rewritten, of 244 added | of 898 added |
| --- | ---: | ---: |
| nowhere, as it was | 188 | 2,132 |
| nowhere, with the catalog's rows left out, which is much like the last release | 0 | 0, with 20 sublevels yet to compact |
| at the catalog | 62 | 333 |
| an ingested batch also around what it adds to a queue, but the output of flushes and compactions nowhere | 118 | 88 |
| that, and the output at the catalog | 59 | 68 |
| **that, and the output at the end of each growing queue** (`pebblestore/borders.go`) | **40** | **56** |
| that, and the output between any two logs | 45 | not tried |

Pebble ingests several tables atomically, so no format has changed. A table that overlaps nothing goes straight to the last level, as 857 of the 898 MiB did. It can do so only if no older table
spans the place where its queue grows, which is why compactions must end their tables there too. To do that for every queue of every log would make each flush of an idle node write hundreds of files.
So only a queue that has grown by a mebibyte in one batch has a border, and only for a minute.

**The mend ends the regression, and does not reach the aim.** The good run is level with the last release. In the bad one the disk stopped for half a second, 16 s into the heal, and the throttles closed.
In the good run the host took a quarter of the processors for the first minute of the cut, which had a p99 of 2.5 s and changes of leader of its own. What is left:

- With no disk at all, six minutes' writes took 19 s, and the p99 was 30 to 336 ms. So neither 15 s nor 50 ms can be had from the disk alone.
- The keys' runs write 70 to 125 MiB a second in the cut, so `us` and `ap` together still wrote 170 to 214, where the last release wrote 146 to 173.
- The catalog's small tables still stack up, one sublevel for each checkpoint. They are cheap to compact, but they start compactions every ten seconds.
- A span's blocks still go to the log and then to a checkpoint.

## What failed, and what was not built

- **Revealing by a stride.** Each entry moved its shard on by six times the round's length, at most. It changed little: any write or publication whose past is near the node's frontier
  has its shard reveal all of that at once. Only a frontier that moves in small steps helps, so the batches are cut.
- **Refusing every strong call with under 5 s while a leap is awaited.** On a quiet cluster the leap often comes sooner, and a script showed calls refused that would have been served. The rule now goes by the leap's length.
- **Folding in the background before the leap** was not built. Keys that are folded on demand were never the largest part of a long turn, and the leap would have had to wait for the whole fold.
- A run after a long rush had commits of 13 ms from the heal on, since the one disk of all nine nodes had spent its burst. No pace of the lanes mends that.
