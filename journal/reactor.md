# Threads that are not woken

**Problem.** The servers used ten cores at 20,000 ops/s and nineteen at 400,000. About half of the profile was the scheduler and the
kernel waking threads: a goroutine for each connection, and another hand-off into the core. On a virtual machine a wake-up costs more than a request.

| option | |
| --- | --- |
| Wider spacing of frames and proposals (measured, [earlier](write-latency.md)) | Saves half a core, and adds delay. |
| An event-loop library, such as gnet (reasoned) | It blocks in `epoll_wait`, so it is still woken, and it needs a resumable parser and has no TLS. |
| Spinning (measured only together with pinning, below) | No better than naps. |
| **One thread that naps 200 µs between rounds, with each connection a coroutine** | Nobody wakes it while it is busy. The parser and TLS stay as they were. |

Three alternating runs of `scripts/benchmarks --rates 250000,320000,400000 --seconds 12 load`, `04a8e08` against `6aeff2f`, which also has the
changes to the cache below:

| ops/s | ops per CPU-second, before | after | write p99 in ms, before | after |
| --- | --- | --- | --- | --- |
| 250,000 | 14,569, 14,628, 14,306 | 20,418, 20,383, 19,680 | 7.8, 7.4, 8.6 | 9.3, 8.6, 8.3 |
| 320,000 | 17,674, 17,469, 17,281 | 21,280, 23,937, 21,794 | 9.5, 7.8, 8.4 | 11.1, 8.6, 9.1 |
| 400,000 | 21,825, 21,173, 21,015 | 25,319, 26,160, 25,397 | 29.3, 11.3, 12.1 | 13.1, 10.0, 11.0 |

**The price** is most of a millisecond of write p99 below the peak, and a rule: whatever runs in a round must step aside before it waits. A review found
several places that broke it, the TLS handshake among them. We had hoped for twelve cores at 400,000 ops/s, and got fifteen and a half.

## What is left in a write's p99

The core's thread is busy 75 to 85% of the time at 400,000 ops/s. Weighted by time, a turn takes 0.5 ms at p50 and 4 ms at p99, and
a commit of the log 0.7 and 4. Most turns over 2 ms had been preempted by the kernel. Each row is a few runs of 6 or 8 s, behind switches that are not in the
history, between unchanged runs whose p99 was 10 to 17 ms.

| change | write p99 | kept? |
| --- | --- | --- |
| Touching the keys of a batch before revealing it, so that their cache misses overlap | lower in three pairs of three: 35 against 39 on a busy host, 12 and 14 against 16 and 17 | yes |
| No spacing of frames in a region; proposing every 0, 0.5 or 2 ms; eight threads | no difference, though p50 fell by 0.4 without spacing | no |
| Naps of 100 µs; time slices of 200 µs; a smaller heap | worse: 13 to 23 | no |
| A higher priority; huge pages under the heap | no difference | no |
| A processor of its own for each core's thread | worse on a quiet host: 16 to 27 | no |

**The wrong guess** was the last. Preemption looked like the cause, but pinning made more of it, presumably since a thread that may not move waits behind the load generator.

## A cache that is full

*Superseded: [this model was wrong](full-cache.md), and is gone.*

A thread was appended to the arena whole at every write. That churn shortened each lap of the arena, and so the time for which an unread key was kept.
`BenchmarkShop` counted misses for each million requests, in a model of one node over twenty minutes:

| | the default budget | 85% of it | 70% |
| --- | ---: | ---: | ---: |
| As it was | 360 | 476 | 2,200 |
| **An entry that grows gets an eighth to spare** | 8 | 134 | 1,890 |
| That, and evicting by laps spent idle in place of credit (`59f975f`) | 22 | 585 | 3,441 |

We expected the third to win, and did not find out why it lost. Also, the Bloom filters were wrong for 1.7% of new keys, each a read of the disk in the core, and now are for 0.2%.
And a thread that is written to often stays unpacked: loading 500 threads of 10,000 entries had stopped finishing.

**It was not enough.** A real run at 400,000 ops/s still doubles its p99 between the fifth and eighth minutes, when the cache fills and compactions begin.
We have not told the two apart. A miss took about half a millisecond of CPU in one profile, since it looks at dozens of tables.
