# Healing a long cut with merged spans

## The problem

After ten minutes at 400,000 requests a second, copies agreed 98 s after the heal, where 30 are promised. With the load left on,
250,000 requests failed that had never left their region. [Two rounds of tuning](bugs/A14-slow-convergence.md) had gained 20 s. The design
was the limit: nine replicas replayed every write, one at a time, on the cores that serve clients.

## The options

A prototype drove one of six shards through such a cut. Its 3,722,000 writes touched 314,000 keys, and 540 MiB merged to 145.
With 40 million users and 120 shards, merging gained only twofold.

| option | the receiver's core, for one shard | outcome |
| --- | --- | --- |
| replay | 6.0 to 6.7 s | kept for short backlogs, and whenever anything is unusual |
| merged spans through the log | 0.08 s before the writes show, and 0.7 to 0.9 s afterwards | built |
| the same, but a span closes its stream at once | the same | a model showed that a second cut can then wedge the majority |
| files beside the log | about half the time to store | not built: a follower could hold a switch without its span |

`internal/core/regional/spans.go` has the rules.

## Decisions

- **The table folds, and not its callers.** `Record` and `Peek` fold a key before they return it, through the usual `Merge`. So writes,
  reveals, offers and the index of deadlines needed no change. For the same reason nothing counts as hidden during a fold, and only
  `Settled` stays back. The model also held the reported `Revealed`, which here would keep the sender's window shut.
- **A switch empties the stream's queue, as a finished copy does.** Keeping the span in the queue as a record would have given every
  reader in recovery a hole to think about. Now recovery meets no new state, and the last resort is always a copy.
- **A span starts at what has been revealed, and not at what is closed.** Otherwise the switch would replay a window of hidden batches
  in each stream while the shard refused its clients.
- **One target for the whole cluster.** One merge then serves both receivers, and either can relay it to the other.
- **A key is cut into fragments, cells first.** The hottest count may have a million receipts, which a reader must not wait for.
  A key with over 32 MiB of new cells sends its stream by batches, since a key is folded in one event.
- **A deadline in a span is indexed when its key is folded.** Its mark may be late by the length of the fold. A reader folds the key,
  finds it overdue and has it marked, so nobody sees that.

## Wrong guesses

- Lowering the threshold was expected to make random seeds use spans. Twelve seeds with a cut every few seconds folded 16 times,
  because batches won the race. The origin now rests its batches for 600 ms when a region returns far behind. Forty seeds then folded 400 times.
- Spans were expected to leave exactly the rows of a replay. They do, unless a span overlaps deletions that the receiver has collected.
  It then brings back tombstones, which was thought harmless. But a later count went on from an outdated spent tally, and read 1 here
  and -4 in a region that still had the last deletion. Filtering by stamp alone also lost the late mark of an old deadline.
  A fold now takes an old tally or pending deadline only if the key still has it.
- A sender first dropped its span whenever no region asked for it, and named each merge at random. On an overloaded machine, where
  leaders changed and fell silent all the time, 18 streams were merged 80 times and each transfer began again. A span now outlasts
  five seconds of silence, and is named by its checksum.

## Under load, the fold is worse than the replay

`scripts/benchmarks catch-up --peak 400000 --cut-seconds 60 --after-seconds 22` ran once for each column, with the flash sale, on nine
nodes that shared 32 quiet cores. No answer was wrong. Times count from the heal.

| | replay (a2394e0) | spans (0a9d917) | spans, a million users |
| --- | ---: | ---: | ---: |
| the switch, in `us` and in `ap` | | 3 s, 5 s | 10 s, 12 s |
| the fold's end, in the same | | 16 s, 24 s | 27 s, 28 s |
| every level first worked, in the same | 15 s, 22 s | 6 s, 24 s | 24 s, 29 s |
| failed weaker requests that stayed in their region | 0 | **1,640,000** | 950,000 |
| the worst second's causal p99, before the cut and after the heal | 29 ms, 371 ms | 32 ms, **3,015 ms** | 2,294 ms, 2,867 ms |
| a node's peak memory | 1,853 MiB | 1,854 MiB | 2,164 MiB |

The load stopped at 22 s, so `ap` recovered under load in no run. The last column was already slow before its cut.

Spans arrive as quickly as was hoped. The failures begin with the switch, and last as long as the fold. No profile was taken, so
these causes are guesses:

- Every cached key loses its fast path at the switch, even one that no span has. Its next read goes through the core, which stores it
  again with its mark. `TryRead` could ask the spans' filters itself.
- An eventual read waits for its fold, though the design lets it be answered unfolded.
- Each key that is folded on demand costs a background read for each span, and a write that gets there first waits for the disk.

The p99 of 336 ms in the first second comes before any span, and the replay has 279 ms there too.

## The fold waited for the disk

Each variant ran once, with a cut of 40 s and 14 s of load after it. "Failed" counts weaker requests that stayed in their region.

| variant | failed | every level worked after |
| --- | ---: | ---: |
| replay | 0 | 11.9 s |
| spans as above, which here were already slow while they arrived | 53,776 | 17.7 s |
| `TryRead` asks the filters, and blocks are fetched in groups | 43,847 | 11.5 s |
| that, with a faster cursor | 24,606 | 8.6 s |
| that, with the usual cursor and every block in memory | 0 | 5.7 s |
| every block in memory, and the faster cursor | 0 | 6.5 s |

In five seconds of the third variant, `ap-1`'s core read the disk 3,383 times, shed 12,074 requests and ran for only 3.3 s. With the
blocks in memory it ran for 4.5 s and kept up. Clients' reads were a wrong guess: serving took 0.2 s, and revealing, which folds each
key, took 1 s. So eventual reads still fold. Wakeups were another, and "Fetch a span's blocks in groups" was taken out again.

- Blocks now stay in memory until the cursor passes them, up to a quarter of the key cache's size on top of it. The rest, and all
  after a restart, come from the disk.
- A target is at most about 160,000 writes ahead in any stream (`Limits.LeapWrites`), so that its spans fit. A longer cut takes several
  leaps, and batches slow down during the folds between them. The latest target wins, so a much busier shard can still overflow.

| cut | | failed | every level worked after | the CPUs waited for their host |
| --- | --- | ---: | ---: | ---: |
| 60 s | spans, three runs | 0; 0; **53,968** | 7.6; 8.2; **25.3 s** | 2; 237; 426 s |
| 60 s | replay, two runs | 0; 0 | 18.1; 19.4 s | 110; 422 s |
| 180 s | spans | 0 | 46.2 s | 259 s |
| 180 s | replay | 86,462 | 65.5 s | 834 s |

The host was busy, so the last two rows are no fair pair. Both runs with failures recovered only once the load had stopped.
In the bad run of spans the failures came while they were being received, before `ap` switched. That has no profile. The suspect is
the pace of storing, which never falls below 4 MiB a second in each stream (`storedPerPause`).

So spans stayed off for a while. Such leaps gained about four seconds of backlog a second, and could not heal ten minutes in 30 s.

## One leap, merged during the cut

`scripts/benchmarks catch-up --peak 400000 --cut-seconds 60 --cut-speed N` makes a longer cut's writes in a minute. Each figure
is one run on 32 cores, and no answer was wrong. Above a speed of about 3 the majority could not keep up with the cut itself.
"Agree" includes the audit, which takes 4 to 6 s after the last write shows. "Failed" counts weaker requests that stayed in their region.

| code | millions of writes: `ap`, the others | stopped: shown, agree | load on: every level | failed | the CPUs waited |
| --- | --- | ---: | ---: | ---: | ---: |
| one leap, all in memory | 5.5; 4.2 to 5.1 | 8.9 s, 14.7 s | 31.3 s | 10,157 | 101 s; 5 s |
| "Merge during a cut…", with one pace for all | 3.6; 3.7 to 4.4 | 12.9 s, 17.2 s | 48.7 s | 159,145 | 461 s; **730 s** |
| "Keep the majority in step…" and "Read up to 1 MiB…" | 2.5; 4.0 | 14.7 s, 20.3 s | 28.8 s | 0 | 28 s; 18 s |
| that, with writes slow from 40 ms and not 80 (not kept) | 2.5; 4.0 | | 23.1 s | 0 | 11 s |
| "Keep a span when its target rises…" and "…a strong log's state sooner" | 2.5; 4.0 | 13.2 s, 18.6 s | 14.7 s | 0 | 129 s; 42 s |

The changes were not timed singly. What each did to its own step could be seen:

- **Merging early.** A merge took 3 to 5 s for each of 18 streams. Spans now begin to arrive after 1 s. Followers do not merge, which
  would triple that memory, so a change of leader still costs a whole merge.
- **One leap, and then a short one.** Many small leaps merge less, and each waits for a fold. The short leap takes what was written
  while the long one travelled, whose replay would have folded key after key.
- **One pace.** Storing spans and replaying strong logs did not give way as far as batches did. Now they do. The price showed on the
  busy host: when clients are slow for any reason, spans crawl, and that did not save the clients.
- **In step.** In that run `eu` leapt 14 s before `us`, whose strong requests failed. Since then the two have leapt in the same second.
- **State for the strong logs.** Five of them took 16 to 28 s to replay, and take 2 s as snapshots. The flash sale's takes 4 to 7.
- **Revealing without folding** was not built. A write's effort and its tombstones depend on its key's whole state, so replicas would differ.

A wrong guess was that a heal is quickest with the load stopped. Spans then took 12 s to arrive, against 9 under load.
Neither the pace nor the processors were the cause. Another such run (12.2 s and 16.9 s) was sampled each second. It used about
11 cores, while the one disk of all nine nodes wrote 370 to 620 MiB a second, and a part's commit took up to 110 ms. The disk
wrote 5.2 GiB for 1.4 of spans, strong snapshots included. Each block goes to the log and to a checkpoint, and compactions go on meanwhile.

**So ten minutes, which were not run, will probably take 35 to 40 s on one shared disk.** The next step is to write each block once:
in files beside the log, or by leaving it in the log until the switch.

A random seed found that a restored replica took a folded span off its table sooner than the others did, and so could discard it
sooner. Whatever decides a discard must follow from the header alone.

## A second fold added a vector

A reader found that replicas could differ by what they had cached. A span may have nothing for a key but a vector, as when
it repeats a removal whose tombstone is gone. An empty key took none, but did when it was folded again after a local write.
Taking a vector only with a changed cell was the other option, but then a fold leaves other vectors than a replay does.
Such a key now stays unmarked, and shows the vector each time (`TestFoldingAKeyAgainChangesNothing`).

Beyond its 60 seeds, the comparison with a replay fails at 198 and 230 on a key's vector, with equal values and equal replicas.
We think that a removal there repeats a tombstone which only one side still has. That is not confirmed.

## A pace for the shoppers' sake

**Problem.** A ten-minute cut at 400,000 a second healed in 22 s with the load on, but the causal p99 was 70 to 460 ms throughout. The pace gave way only once one
write in eight took 80 ms on a node with a crowd, so it aimed at just that. And with one leader for all of a region's shards, only three of its six streams could be merged during the cut.

Three things changed together. A write now counts as slow from 25 ms, on any busy node. There a fold's steps are always 25 ms apart. And a lane may hold seven merges.

A trial takes 80 s, with about two minutes' writes:

    scripts/benchmarks catch-up --peak 400000 --calm-seconds 2 --prepare-seconds 2 --cut-seconds 28 --cut-speed 4 --after-seconds 20 --flags=--skip-books

It ran three times each way on 32 EPYC cores. **The host took much of the processors in all runs but the last, so no pair is fair.** The first pair did not end in time.

| code | the CPUs waited for the host | first worked in `us`; in `ap` | worst second's causal p99 | failed, of weaker requests that stayed | streams merged early |
| --- | ---: | --- | ---: | ---: | ---: |
| before | 1,119 s | 21.0 s; 22.1 s | 2,933 ms | 934,000 | 9 |
| after | 799 s | 12.1 s; 20.8 s | 934 ms | 0 | 18 |
| before | 336 s | 18.8 s; 20.4 s | 375 ms | 0 | 9 |
| after | 16 s | 6.7 s; 14.2 s | 387 ms | 0 | 18 |

The load stopped after 20 s. In the quiet run the p99 was 131 to 387 ms for seven seconds, while spans and strong logs arrived. After that it was 33 to 93, but for two seconds of about 200.
The first seconds also have the tail of the rush that made the backlog, in which the cluster was overloaded.

**The aim of 50 ms is missed, and the pace is no longer what decides it.** The log's commits took 1 to 2 ms, so the disk was not the limit. A region's busiest lane was 85 to 110% busy, and it is
84% with no heal at all. Catching up has a least speed, and the folds on demand and the snapshots of strong logs follow no pace, so all of that has to fit in the rest. Folding in the background
before the leap was not built. It would help only if it ran outside the lane.

**Strong requests in the returning region still fail until the others have its backlog,** 13,500 of them in the quiet run. They depend on writes that only that region has, so no pace can serve them sooner.
