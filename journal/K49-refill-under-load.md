# K49: Requests fail while a machine refills

**Found by** [a measurement](beyond-memory.md), in which 76,329 requests failed in one run and none in the next.

**How it showed.** It outlasts the fix of [K40](K40-rejoin-stalled-its-region.md). One machine was emptied under the Go client's load, once at each size.

| listings on a node | requests a second | healthy after | failed |
| --- | ---: | ---: | ---: |
| 50 MiB | 5,000 | 1.3 s | 0 |
| 900 MiB | 100,000 | 30 s | 17,444 of 5.9 million |

All were `OVERLOADED`, in that machine's region, from 13 to 23 s after its crash.

**Cause.** It is not traced, since no profile was taken. There are two suspects.

- The cluster was near its limit already. Just after loading, and before the crash, the write p99 had risen from 24 to 279 ms. Two machines then had to carry the region.
- A refill never slows below 64 MiB a second, and that is for each log. With six logs, its pace cannot have given way: the whole node took about 30.

**Not tried.** To share one lower floor among a node's downloads. That leaves a shard short of a copy for longer, so it should first be shown to help, beside a run in which the machine only dies.

**Test.** `TestALargeRefillUnderHeavyLoadFailsNoRequest` (build tags `outages` and `fullload`) is the second row, and is expected to fail. One run cannot show that it always does.
