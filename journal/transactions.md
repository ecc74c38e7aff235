# Transactions on one key

## The problem

`MULTI` was answered with refusals. So no stock client's transaction worked, nor redis-py's default `pipeline()`, nor a rate
limiter that sends `INCR` with `EXPIRE`. The only check-and-set was `SET … IFEQ`, on strings.

Expiry had gone in without being checked against each mechanism that works key by key, and had bred dozens of wrong answers.
So transactions come in steps, each with its oracle: one key first, then scripts, then several keys of one slot.

## One command, with steps

A prototype gave transactions a log command of their own. It had to repeat the barrier, the offer, the founding's check and
the `ONCE` lookup, and its own notes listed what it had missed: the receipts of absorbed writes, the rows of reservations
to fetch ahead, and reads that need no entry.

Here a transaction is an ordinary strong operation whose `Command` has steps, and it inherits all of those.

| mechanism | what a transaction needed |
| --- | --- |
| barrier, receipts, founding, lost writes' marks | nothing |
| publication, spans, copies, backups | nothing: they carry a key's whole state, which is only ever between two transactions |
| `ONCE` | the digest leaves out the watch, the id is looked up before the watch is compared, and an abort is kept as a result |
| expiry | every wait comes before the first step, and no deadline may fall among the transaction's stamps |
| a key's limits | the room that all steps could need is checked first, since `OVERLOADED` in one step would be kept under the id |
| effort | steps that could go through the whole key are counted first, up to 64 MiB |
| cache misses | reservations' rows are fetched ahead for each step |
| a backup's tap on reservations | it is told after each step |
| rights | each step and the watch, when queued and again when started |
| cluster clients | no step gets `MOVED`, nor does a watched `EXEC`, which would be sent again without its watch |

Steps are stored parsed. The prototype stored words, which made the parser and the wording of its errors part of the log's
format. Each step and watch names its own key, so a script can be one more kind of step, and further keys need only further offers.

A transaction that only reads is a strong read, and takes no entry.

The prototype refused keys of over 4 MiB, and took 256 commands. Counting the steps that may go through the key allows 1,000
commands, and any size of key for those that name their elements.

## What a watch compares

| option | fault |
| --- | --- |
| a table of watches in the log | every write pays to look, and a watch outlives its client |
| the key's vector | a strong write with no token does not change it, and a second publication of one outcome does |
| the key's digest, and an abort once the floor has passed the watch (the prototype) | aborts whenever an old tombstone is collected, and always after about 5 s in a shard with deletions. It would also show a keyed hash to clients |
| **a hash of the live cells, and the latest stamp of each origin** | goes through the key, on all nine replicas |

The last was chosen. Old tombstones play no part in it. A write that was made and removed still shows by its stamp. Once its
tombstone may have been collected, the vector of the region's copy says whether there was any write at all.

A login at the eventual level could have read an older value after its `WATCH`, and then have committed. So a connection's
bare reads are causal while it watches.

## Weaker writes during EXEC

In the prototype a bare `SET` during an `EXEC` was overwritten 20 times of 20. A strong write is stamped by the strong leader,
so it beats a weaker one that was made after its offer was taken and before it got there.

- Every transaction and watch now waits for a confirmation, whatever its token. It has every write that its region had acknowledged.
- In the strong leader's region a watched transaction waits for its barrier before it is sent, and takes its offer again if the
  key has changed meanwhile. Elsewhere that would cost a further trip.

On real processes, with round trips of 40, 60 and 80 ms and the strong leader in `eu`, a bare `SET` was sent to another node of the
region some time after `EXEC`. This is how many of ten were overwritten:

| sent after | 0 ms | 2 | 5 | 15 | 25 | 35 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| in `eu` | 3 | 0 | 0 | 0 | 0 | 0 |
| in `us` | 9 | 10 | 10 | 10 | 0 | 0 |
| in `ap` | 8 | 10 | 10 | 10 | 10 | 0 |

So what is left is the trip to the strong leader, one way. Three ways to close it were considered. The second was [built later](bugs/N5-watch-overtaken.md), and the objection to it proved wrong.

- **Hold back weaker writes to the key.** They would then wait for as long as a trip to another region, which is what they
  promise not to do, and a key that is always being watched would starve them. It also takes new state in the regional log.
- **Stamp the transaction at its offer,** so that a later `SET` wins. Collection, the sweep and repairs all rest on strong stamps
  rising with the log. It would also do nothing for a concurrent `INCR`, which always counts.
- **Ask every region first,** as `FRESH` does. That would catch other regions' acknowledged writes, but costs a trip to the
  farthest, and stops all transactions while any region is cut off.

## A transaction in one request

A watch lives on its connection, so a client that loses that cannot repeat its `EXEC` safely. `GETWATCH` hands the watch to the
client, and `ATOMIC` takes it back with all the steps. Tidemark's own clients use those, with their usual pools and retries.

## The oracle

`history.Ledgers` has hashes in which each transaction takes the next turn and signs it, so every reply gives its place
in the order and no search is needed. A third of the other strong traffic is sent as transactions of one step, which holds them to the
existing checks of expiry, reservations and `ONCE`.

Of the 17 mutants, the first scripts missed one: no relative lifetime is short enough to end among a transaction's own stamps. A date can.

## What the first version got wrong

- **A read could overtake its watch.** A request with a level runs beside the others in its pipeline, so a `GET` behind `STRONG - WATCH`
  showed an older value, and `EXEC` then lost a strong increment, 10 times of 10. The oracle missed it, since it always waited for the
  watch's reply. Now every request on a watching connection waits for that reply. To merge the watch's token into later requests
  was the other way, but `SESSION REPLACE` could have dropped it, so a read asks for all that the region has instead.
- **A failed watch lasted until `EXEC` or `UNWATCH`.** redis-py sends neither after an error, so one `NOQUORUM` spoiled a pooled connection for good.
  Redis forgets a failed `WATCH` at once, but then a program that ignores the error runs unguarded, and here that error is far more common.
  So a failed watch still aborts a transaction on its own key, and is forgotten at the next `WATCH`.
- **Only `EXEC` was kept from `MOVED`.** redis-py's cluster client followed one that the `GET` before `MULTI` got, left its watch behind, and overwrote
  a strong write. Now nothing on a watching connection gets one. That client also resends a transaction with no watch after a broken
  connection, which no server can tell from a new one, so the manual gives the setting that stops it.
- **Work was judged by replies, and by the key as it was before.** 999 `HMGET`s that each named a field of 1 MiB forty times gave only short errors,
  and stalled every replica for over 90 s. Now each named field counts at its real size, or at the size that an earlier step gives it.

## What it costs

Medians in milliseconds on the same cluster, on four cores of a busy machine, from one client that sends back to back:

| | `us` | `eu` | `ap` |
| --- | ---: | ---: | ---: |
| `STRONG - INCR` | 44 | 42 | 62 |
| `STRONG - ATOMIC` of `INCR` and `EXPIRE` | 43 | 42 | 62 |
| bare `SET … XX` | 46 | 88 | 67 |
| bare `MULTI` of `INCR` and `EXPIRE` | 47 | 88 | 67 |
| `WATCH`, `GET` and a `MULTI` of `SET` | 86 | 89 | 125 |

A bare write in the strong leader's region waits at the barrier for the one before it, transaction or not. None of 183 uncontended
watches aborted. 450 clients ran 5,368 transactions a second of three commands on one hash. 1,000 `HSET`s in one took 120 ms.

One `HSET` in a hash of 6,000 fields took 45 ms alone, and 91 with a watch. With 60,000 fields it took 644 ms and 1,027.

## Stock libraries

rate-limiter-flexible uses `MULTI` only for keys with no duration, and for `get`, `set` and `block`. It needs a script for the rest.
Given node-redis it calls `exec(true)`, which sends a plain pipeline. On a causal login three regions then admitted 24 of a limit of 10.
That pipeline is an `INCRBY` and a `PTTL`, which are also the bytes of a causal counter that must go on in a cut. No node can tell the two, so this is an [assumption](../docs/assumptions.md#a-limiter-asks-for-a-strong-count).
