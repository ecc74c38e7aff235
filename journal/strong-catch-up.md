# How a returning region's strong logs catch up

After a ten-minute cut at 400,000 ops/s with the flash sale, a region lacks about five million strong writes. The aim is
to have them within 10 s, with no request failing. **That is not met, or at least not shown.**

## Where the time goes

`scripts/benchmarks --peak 400000 strong-logs` makes the cut's strong writes ten times as fast, and heals under the full
load. One run, on 32 cores whose host was busy, with the second and third changes below. The one key did not take all
that was offered, so 718,000 writes were missing.

| | figure |
| --- | --- |
| five logs, by entries | 19 to 21 s |
| the flash sale's, by a snapshot | 27 s |
| the returning node's core | 83% busy: 29% applying strong commands, and 32% on other applying, mostly the regional logs' |
| failures | 217 strong requests in `eu`; none of the weaker ones that stayed in their region |
| the same with entries only | had not ended when the run was stopped, perhaps 35 s after the heal |

The guess had been that every log would pass its 128 MiB and take a snapshot. Only one did. The others replayed more bytes
than their whole state, on a core that the clients and the streams wanted too.

## Changes

| change | reason | measured alone |
| --- | --- | --- |
| A strong log keeps entries only while they are less than its state, from 32 MiB to 1 GiB (`consensus/retention.go`). | A row of a snapshot costs the core a copy, and a command costs it an evaluation. With a large state it is the other way round: 128 MiB of flash sale used to mean copying all of it. | no; the simulator shows the choice |
| A strong leader sends laggards 192 MiB/s, and not 32. | Three members share it, so the flash sale's entries would take about a minute. | no |
| A strong snapshot's pages are 4 MiB, and not 2. | Each takes a round trip between regions. | no |

Since then entries count double, and the least that is kept is 8 MiB. After three minutes' writes, the five logs then caught up
in 2 s under the full load, and the flash sale's in 5. [The runs](spans.md#one-leap-merged-during-the-cut) are with those of spans.

## Not built

With a large state the flash sale is still replayed, three million commands on one core. Sending only the rows that have
changed would be about a third of the bytes, nearly all of them `ONCE` ids, and need no evaluation. It needs each
checkpoint's changes kept while a member lags, and a way to patch a generation in place that survives a crash.
