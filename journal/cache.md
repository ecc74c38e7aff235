# The write path and the cache

*Partly superseded: the cache now has [one form of each key](glance.md), and checkpoints are [ten seconds apart](write-latency.md).*

**Problem.** Every write is applied on nine replicas, and at `baseline` each cost one or more Pebble reads. In a profile of the
load phase they were 46% of the core's time, at 10 to 20 µs each. Decoded records overflowed a 600 MiB cache with 300 MiB of
data, and the garbage collector walked all of them. 150,000 ops/s had a read p50 of 127 ms.

Figures are single runs of `tidemark bench` on a shared machine, with a CPU profile of one node.

| step | effect |
| --- | --- |
| Write back at checkpoints, not at each apply (from the start; reasoned) | a hot key is one row every two seconds |
| Pack clean records into an arena with no pointers. While nothing has been evicted, a key that is not cached does not exist. A Bloom filter in front of `ONCE` ids. Fewer compactions. Huge pages. (Measured together.) | loading 1.4 million keys: 45 s to 21 s; read p50 at 150,000 ops/s: 127 ms to 1.2 ms |
| Read small keys straight from the arena; encode a checkpoint in steps, copying on write; space out frames; six shards, not twelve. (Measured together.) | write p99 at 150,000 ops/s: 14 ms to 11 ms |
| Keep a forty-eighth of the cache decoded, not a tenth | a collection: 155 ms to 47 ms; write p99 at 200,000 ops/s: 12.9 ms to 10.5 ms |
| A filter of evicted keys; no lookup for a new thread entry; reads that miss go to the disk in the background | reasoned from a profile after 150 s at 400,000 ops/s, where lookups were a sixth of the core's time; not measured apart |

**Rejected, by reasoning.** Pebble's merge operator cannot answer `INCR`. Checkpoints a minute apart would coalesce little but
counters, and make a restart replay millions of writes. Short checkpoints avoid stalls, but write out the streams' tails, which
otherwise never reach the state store.

**One store or two.** With one, a checkpoint's megabytes would share a write-ahead log with Raft's fsyncs. Two it is; the log
store names the generation of state that it continues, so installing a snapshot is still one atomic write.
