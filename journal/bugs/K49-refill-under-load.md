# K49: Requests fail while a machine refills

**Found by** [a measurement](../beyond-memory.md), in which 76,329 requests failed in one run and none in the next.

**How it showed.** It outlasts the fix of [K40](K40-rejoin-stalled-its-region.md). One machine was emptied under the Go client's load, once at each size.

| listings on a node | requests a second | healthy after | failed |
| --- | ---: | ---: | ---: |
| 50 MiB | 5,000 | 1.3 s | 0 |
| 900 MiB | 100,000 | 30 s | 17,444 of 5.9 million |

All were `OVERLOADED`, in that machine's region, from 13 to 23 s after its crash.

**Cause.** It was not the refill. In a run with the disk sampled every two seconds, requests began to fail five seconds *before* the crash, and had stopped failing when the refill began.
The load had left each store with 12 to 14 sublevels, since a store that nobody searches puts its compactions off. The shop's first reads missed the cache, and all nine stores began to compact
at a pace meant for a store that has fallen behind: 460 MiB a second or more each. The one disk read and wrote up to 700 MiB a second each way, and took 10 to 30 ms over a request.

**A wrong guess** was that a refill's least speed, 64 MiB a second for each log, was too high. It is unchanged.

**Fix.** A store's compactions share a ceiling (`pebblestore/ceiling.go`). It starts at 12 MiB a second and rises by a twentieth every 100 ms, but falls by three tenths if a commit of the log took over 20 ms.
Its floor is the pace of a store that nobody searches, which passes 400 MiB a second at 50 sublevels. Pebble stops writes at 96.

**Cost.** Compactions need about eight seconds to reach 500 MiB a second, so searches try more files for longer. On a disk whose commits always take over 20 ms, a busy store keeps 24 sublevels or more.
The figures for data far beyond memory were not measured again.

**Tests.** `TestALargeRefillUnderHeavyLoadFailsNoRequest` (build tags `outages` and `fullload`) is the second row. It failed in one run before the fix. In one run after it, none of 2.7 million requests failed,
and the cluster was healthy after 6.7 s. It has passed by luck before, so one run is weak evidence. `TestCompactionsTakeWhatTheLogLeavesUntilTheyAreFarBehind` has the rule.
