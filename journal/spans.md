# Healing a long cut with merged spans

## The problem

After ten minutes at 400,000 requests a second, copies agreed 98 s after the heal, where 30 are promised. With the load left on,
250,000 requests failed that had never left their region. [Two rounds of tuning](A14-slow-convergence.md) had gained 20 s. The design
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
