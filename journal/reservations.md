# Reservations

A checkout that took stock with `INCREX` and was then abandoned kept it for good; the example shop said so in its README.
The rules that replace that are in [`storage/reservation/doc.go`](../internal/storage/reservation/doc.go). This page has
the choices. The options that lost were reasoned through and not built, but for those that are now mutants.

## Where the rows live

| option | why not, or why |
| --- | --- |
| elements of the key | A flash sale reaches the limit of 65,536 in 13 s, and every strong request compares them all. |
| a second `table.Table` | A table warms its cache and builds a filter by reading all its rows at each start. |
| the `ONCE` ledger | It too reads its filters back, and it forgets only whole generations. |
| **rows on disk, fetched as each command enters the log** | Chosen. With no filter, each command costs one background read on each replica, with one row or millions. |

## Who releases

The first design had the strong leader release due rows by a command of its own. That is wrong for a key that a causal
`DEL` has removed: the agreed state has not heard, so the release would bring the key back with the value `n`. It would also
need its own rules for lost writes, struck regions and expiry, and would leave publishing to the sweep. An ordinary strong
write from a region's leader has all of those already. The strong leader's region goes first, and the others a second later.

## Which clock

| option | what goes wrong |
| --- | --- |
| the log's timestamps | One write from a region that is an hour fast releases everything, and then nothing lapses for an hour (mutant `reserve-skew`). |
| only the time that leaders measure | An outage does not count, so a late `CONFIRM` succeeds (mutant `reserve-outage`). |
| **measured time, and timestamps between leaders** | Chosen. A new leader whose clock is fast releases early, by its error. |

## A log that loses entries

Counts come back from the regions' publications, and rows do not. A row that still says "held" may then be released
twice, or after it was confirmed. Giving up all rows at every founding in doubt would be safe, but every power cut is
such a founding. So doubt is by key, and only when a lost write to it does come back. That needs a confirmation to
leave a trace in the count, and so costs it a publication.

## Backups

A backup reads a region's table, which trails the agreed state by a different time for each key. Taking the count from the
agreed state would break the backup's causal cut. Keeping released rows for a while would cost every request, and an id
can be reserved again. So the backup takes an image of the rows first, collects their changes, and replays each key's as
far as its count has them. It costs a second round of marks.

## How much is reserved

`RESERVED` gives the sum of a key's open reservations. The options were these.

- **Go through the key's rows on each read.** That needs no new state, but a key may have millions of rows, and confirmed ones stay for a day.
- **Keep the sum in the key,** as a second cell. Weaker reads could then show it, but `DEL` and expiry would remove it while the rows stay, and a log that lost entries would get back a sum for rows that it no longer has.
- **Keep the sum beside the rows.** This was chosen. Every change to a row goes through one function, so the sum cannot drift from the rows, whatever a recovery or a restore does. It costs one more cached row for each key with open reservations, and the read is strong only.

A log of version 4 has no sums, so each replica reads all of the shard's rows once, as it applies the entry that begins version 5.
For a million open reservations that took 0.3 s when they were on ten keys, and 2.1 s when each had a key of its own. Counting only
the reservations made after that would have spared the pause, and given wrong answers for as long as an older one stayed open.

## What it costs

One run of 6 s for each row, in this order, on one cluster of nine nodes on 32 quiet cores, with
`tidemark bench --rate 100 --flash 5000` and the flags shown. No request failed, and no answer was wrong.

| flags | live before | p50 / p99, ms | cores, all nodes |
| --- | ---: | ---: | ---: |
| none (`INCREX`) | 0 | 48 / 71 | 7.2 |
| `--reserve 1s`, so 5,000 lapse a second too | 0 | 49 / 72 | 9.2 |
| `--reserve 1h` | 0 | 48 / 71 | 9.0 |
| `--reserve 1h` | 1.9 million | 51 / 75 | 14.6 |
| `--reserve 1s` | 2.0 million | 48 / 72 | 11.5 |

The aim was three million live. The fill offered 60,000 a second, but one key took only 36,000. The last two runs came
seconds after it, and the guess is that their extra CPU is its compaction; that was not checked. With `1s`, every region
showed all the stock back 1.5 s after the load ended.
