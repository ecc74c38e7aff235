# A14: copies agree too late after a long cut at full load

**Open.** This page measures it and says where to begin. A drain has since been made to give way to the clients who stayed (`stream/pace.go`).

**How it shows.** Copies must agree within 30 s of a heal, once writes stop. Each row is one run of `scripts/benchmarks --peak RATE --cut-seconds N --stop-writes catch-up`,
on nine nodes that share 32 cores, with a flash sale of 5,000 strong writes a second.

| commit | ops/s | cut | local writes: `ap`, the others | backlog, in all regions | `us` and `eu` caught up | copies agreed | most memory on a node |
| --- | ---: | ---: | --- | ---: | ---: | ---: | ---: |
| `0b1e928` | 400,000 | 600 s | 8.2 and 13.5 million | | | **118 s** | 3.6 GiB |
| `7720c3d` | 400,000 | 600 s | 8.2 and 13.5 million | 5,476 MiB | 80 s | **118 s** | 3.0 GiB |
| `0b1e928`, three runs | 400,000 | 300 s | | | | **33, 35, 40 s** | |
| `7720c3d` | 400,000 | 180 s | 2.5 and 4.0 million | 1,646 MiB | 13 s | 23 s | 2.3 GiB |
| `7720c3d` | 100,000 | 600 s | 2.1 and 3.4 million | 1,476 MiB | 14 s | 22 s | 2.2 GiB |

So it held for ten minutes at 11,000 ops/s a node, and for a backlog of 6.5 million writes, and missed at about 11 million. By interpolation the limit is near 8 million in all.
Here every node holds every shard, and so takes in its region's whole backlog. More machines share that out, but [ninety small ones](draining.md) once took 33 s.

**With the load left on,** clients that never left the returning region are refused too. At `7720c3d`, after a cut of only 90 s at 400,000 ops/s, `ap` caught up in 21 s.
Meanwhile 67,184 of its causal and eventual requests failed (54,638 `OVERLOADED`, 12,253 timed out, 293 `UNKNOWN`), and the worst second's causal p99 was 2 s. In `us` and `eu` only tokens that crossed failed.
[An earlier run](draining.md#at-full-load), with about ten million writes on separate machines, took 56 s and failed about a million.

**Where the time goes.** Two profiles of a node in `ap` at `7720c3d`, from a second after the heal, as shares of one core:

| | writes stopped (the last row above, 5 s) | load left on (the 90 s cut, 10 s) |
| --- | ---: | ---: |
| the core's loop | 85% | 84% |
| of which revealing | 56% | 45% |
| of which applying commands | 9% | 16% |
| beside it, committing to the store, nearly all of it ingesting checkpoints | 44% | 37% |

One goroutine reveals every shard's writes, while the whole node uses two cores. Within revealing the largest parts are merging into a record, which unpacks and saves it, and finding it in the cache.

That explains the short drains, which take 5.7 to 6.4 µs for each write that `ap` lacks. **It does not explain the longest,** which takes 8.7 µs; `us` and `eu` go from 5.3 to 9.7.
We have no profile of that one. Suspects are a backlog that no longer fits in memory, cold keys, and compactions on the disk that all nine share. The promise needs 2.2 µs.

**An earlier attempt,** which was never reviewed or merged, reached 90 to 92 s. That is not a gain from 118 s: it ran on nine separate machines with the load left on,
and was not run at full size in the way of the table above. Its own alternating runs on 32 shared cores, with an 80 s cut and the load on, gave:

| | caught up after | failed, of those that must not |
| --- | --- | --- |
| before | 19.7, 19.2, 31.2 s | 69,000, 19, 175,000 |
| after | 16.0, 33.2, 28.1 s | 0, 0, 0 |

So it ended the failures, and did not shorten the drain there. With writes stopped, on the separate machines, it drained 1.8 million writes into `ap` in 6.4 s and 81 million smaller ones in under 168 s.
These figures are its own, and we have not repeated them.

**What to take from it, in order.** This is reasoned from its notes. It changed several things at once, so their shares are not known.

1. *A lagging strong log gets a small share of each turn, and strong requests that wait are not polled whenever anything moves.* Replay made turns of 40 ms, and polling took 15% of the core.
   The share alone took one run from 19.6 to 13.4 s.
2. *The pace of intake follows the latency of the node's own writes.* Alone it changed nothing, but with the share no request failed, on one core. These two are small, and keep the promise to clients that stay.
3. *Trimming a backlog without reading it, and shipping without reading the disk inside the core.* The receiver wrote most of a backlog to its disk a second time.
   That grows with the backlog, so profile the ten-minute drain first, and take these if they are its extra cost. Chunks must then say where they begin.
4. *Applying a node's logs on several cores.* It gave a quarter more (15.4 to 12.2 s). It makes the cache shared between threads, and touches code that the fixes to cost have since changed. Take it last.

None of that is the factor of four that is missing. That needs work to be avoided: `shop` writes each cell about three times in such a cut.
But a token may name a write that a later one covers, so dropping or merging writes changes [the order of revealing](reveal-order.md), and needs a design and a review of its own.

**Test.** `TestCopiesAgreeSoonAfterATenMinuteCutAtFullLoad` is the second row, and is marked as a known bug. It takes 13 minutes and the whole machine, so it is behind the build tag `fullcut`.
The simulator charges no time for revealing, so a quick test there would prove nothing. The failures with the load left on have no test; `scripts/benchmarks --peak 400000 --cut-seconds 90 --after-seconds 60 catch-up` prints them.
