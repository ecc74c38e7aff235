# One core, run in turns

*Partly superseded: most reads now [run outside the loop](glance.md), and [later runs](write-latency.md) chose six threads. The core now has [a thread of its own](reactor.md).*

**Problem.** At 20,000 ops/s `baseline` used 14 cores and a write took 6 ms at p50, against an fsync of under 1 ms. The profile was
system calls and the scheduler: a write crossed about 25 goroutine hand-offs, and on a virtual machine waking a thread is dear.

Figures are single runs of `tidemark bench` at 150,000 ops/s on a shared machine.

| option | result |
| --- | --- |
| A mutex round the core, and a pump that flushes (`5b3fbe5`'s parent) | goroutines waited 2.4 s a second for the lock; write p50 6.0 ms |
| Turns: take the core if it is free, else queue the event for whoever has it | write p50 5.4 ms |
| `GOMAXPROCS` 8, 4, 2 | write p50 7.9, 5.4, 5.1 ms. We expected more threads to help; they waited for processors four times as long |
| Followers witness regional commits, and forward without waiting for the pace | write p50 4.1 ms, at 200,000 ops/s |
| Asking the kernel for 200 µs time slices | no gain at 250,000 ops/s: write p50 5.3 ms against 4.5, p99 23 against 27. Removed |

Proposals are paced for the whole node, and frames to one peer are spaced, so that the cost of a round is shared. A lone request waits
for neither.

**Wrong guesses about the tail.** At 220,000 ops/s the write p99 stayed near 25 ms whatever we changed: a slower pace, fewer shards,
a thread and a spin loop for the core alone (43 ms, though it did a quarter less work). The runs that were good had one thing in
common: they were pinned away from the last processor. It takes all of the disk's interrupts, the scheduler does not count that time,
and any thread that lands there crawls. Keeping off it (`internal/sys/tuning`) took p99 from 27 ms to 8 ms. Spacing fsyncs a millisecond
apart, to cut those interrupts, made the p99 at 260,000 ops/s worse: 8.1 ms against 5.1.

**Not built: several cores in one node.** One loop is what lets the simulator replay a node exactly. It is busy 70 to 95% of the time at
400,000 ops/s on nine nodes, nearly all of it in cache misses, and is the next limit. Splitting a node's shards over two loops would
halve that, but would nearly double the frames and fsyncs, which already cost more than the work does.
