# Following a thread

**Problem.** A reader who paged with `XRANGE (last +` missed 11 of 150 messages on a healthy cluster. An id comes from
when an entry was written, so another region's entry arrives behind later ones. And polling was the only way to wait.

## The cursor

A region holds a prefix of each origin's entries, so the cursor has four positions (`evaluate/follow.go`). The hard part
is cost. An origin that never writes keeps its position at zero, and every call would scan the whole thread.

| option | result |
| --- | --- |
| Move a silent origin's position up to its stream's closed time | Not built. The strong log has no such time, and in a cut each call pays for all entries since it began. |
| Put the key's digest in the cursor, and scan back until it matches | Not built. Every trim breaks the match. |
| Keep each origin's latest id only in the cache | No new format, but a cold thread is read whole for one new entry. **Chosen for threads begun before version 3**, which so need no migration. |
| Store each origin's latest id in the key's row | Not enough. An origin that writes after 100,000 entries of the others makes each follower scan them all. |
| Store that, and the ends of its last long silence | **Chosen.** With 100,000 entries and a cold cache, three new ones take a scan of three, whoever wrote them. It adds about 20 bytes to the row for each origin that has written. |

A follower can still pass over an entry once for each origin, as when a cut heals and a few late entries lie among many that it has had.
Ending a long scan early, with an empty reply, was rejected: clients take that for the end.

**A wrong guess.** At first only live entries counted as an origin's latest. But a span or a copied table can bring a
tombstone without its entry. The cursor then stayed behind it, and a node that lacked the deletion gave the question after its answer.

**Trimming.** Tombstones stay for seconds, or for a whole cut, and lie just where `XTRIM` and a new follower begin. So the
cache remembers where the first live entry was, and a trim behind 29,900 tombstones looks at two rows. That hint differs between
replicas, so a log's effort counts only live entries.

| three runs of `BenchmarkRedisStreams`, in µs | 20 entries | 60,000 |
| --- | --- | --- |
| `XFOLLOW` of one new entry | 3.1 to 3.8 | 3.0 to 4.9 |
| `XADD` and `XTRIM`, with parsing | 8.2 to 10.9 | 5.7 to 9.1 |

## After a loss

A seed broke the first cursor. `eu` ran 2.2 s fast, a follower read its entry, and a strike lost that entry with every trace of the
fast clock. `eu` then stamped a new entry behind the cursor, and the follower never got it.

| option | result |
| --- | --- |
| Begin each epoch beyond the greatest possible skew | Not built. Every deadline would come that much sooner. |
| Store the epoch in each entry, and order entries by that first | Not built. It would serve the strong log too. But it changes every entry and backup, and two rival epochs have no order. |
| Name each position's epoch in the cursor, and go back to the start of the next | **Chosen** (`evaluate/follow_epochs.go`). It adds nine bytes to a cursor and none to a row. Only the core knows the epochs, so the clients' loops no longer answer `XFOLLOW`. |

Two cases are left, each of which also takes a fast clock that no survivor has heard of. The strong log has no lineage, so a new strong
entry can fall behind one that a majority of nine lost. And if a second loss takes the cursor's whole epoch, nothing says how far to go back.
[F8](bugs/F8-follower-skipped-entries.md) found more, and replaced this rule.

## BLOCK

The plan was to park the call at a replica. But a call in progress counts as load, keeps its node awake, and if forwarded is
looked at 200 times a second and soon taken for lost. Each would have needed an exception. So `BLOCK` is a loop around an
ordinary read, and the replica keeps only a watch (`node/block.go`). A forwarded follower pays one more trip within the region for each wake.

**A second wrong guess** was that looking at each sleeper twice a second, for a hang-up or a lost watch, would take 100 ns. Its
memory is cold, and it took 2 µs: on a busy machine, an idle node went from 2.3% of a core to 5.9 and 6.3%. The commit "Spend no time on
a blocked read until something happens" (56cbc812) has hang-ups told to the core, and looks at sleepers only after trouble. It also cut the time to free 10,000 places
from about 420 ms to 22. While a replica is down or behind, the old cost returns.

These are three runs of `go run ./test/followers`, on one node of nine, with 10,000 connections. The traffic is 20,000 other
requests a second to that node. Times are p50 / p99 in ms. The machine was noisy in the first run.

| followers | CPU, % of a core | other reads | other writes | from `XADD` to the follower |
| --- | --- | --- | --- | --- |
| none, idle | 0.7; 0.7; 1.0 | | | |
| parked, idle | 1.0; 0.7; 0.3 | | | |
| none | 151; 125; 125 | 1.4 / 7.3; 0.5 / 1.6; 0.5 / 1.6 | 8.7 / 18; 2.6 / 4.2; 2.6 / 4.4 | |
| parked | 160; 117; 129 | 0.9 / 8.4; 0.6 / 2.7; 0.6 / 1.8 | 5.0 / 21; 2.5 / 5.8; 2.6 / 6.1 | |
| a thread each, and one writer | 178; 135; 126 | 1.1 / 5.5; 0.5 / 2.1; 0.5 / 1.6 | 6.8 / 15; 2.7 / 5.3; 2.6 / 4.3 | 6.2 / 15; 2.7 / 4.8; 2.7 / 4.2 |
| all on one thread, with an entry a second | 214; 177; 169 | 1.2 / 11; 0.7 / 4.3; 0.5 / 3.4 | 7.6 / 29; 3.6 / 14; 2.8 / 11 | 122 / 361; 106 / 223; 107 / 218 |

The followers take 200 MiB with their connections. Parked, they left CPU and medians as they were, but the p99 of writes was about 2 ms higher
in each run. The cause was not found; the collector has 10,000 more stacks to scan. Waking them all at once does slow other writes.

The `shop` workload uses none of this. At 100,000 a second it did 9,896 to 10,700 requests per CPU-second before, and 10,002 to 10,369 after.
