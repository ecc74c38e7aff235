# Reads outside the core, on one form of each key

**Problem.** At 400,000 ops/s a node's one loop was busy 70 to 95% of the time, 28% of it on reads, and a read that found it busy had to
sleep and be woken. A write cost a map lookup, an arena lookup, a decoded copy, and later an encoding, a packing and an eviction.

**One form.** A small key now lives only packed in the arena. A write copies it out, changes it and puts it back, in place if it fits, and
appends its rows to the next checkpoint there and then. That removed the second tier, the copy-on-write checkpoint and its steps. The
store's goroutine sorts the rows and drops repeats.

| how to read beside the loop (reasoned) | |
| --- | --- |
| A loop for every few shards | Nearly doubles frames and fsyncs, which already cost more than the work. |
| A read-write lock for each replica | Go's parks a writer at once, so the loop would sleep whenever it met a reader. |
| No lock, and immutable entries | No update in place, and segments could not be reused. |
| **A mutex held only to copy an entry out, and a published view of what is covered** | Both sides spin for the moment that it takes. The simulator calls the same code. |

Three alternating runs at 400,000 ops/s, `4409d82` against `ca6e145`, which also has the first changes to storage. In the third pair the
machine's host was busy.

| | before | after |
| --- | --- | --- |
| causal read p99, ms | 14.0, 9.5, 20.7 | 6.9, 7.3, 14.0 |
| causal write p99, ms | 31, 23, 45 | 21, 29, 40 |
| server cores | 19.0, 18.9, 17.0 | 19.0, 19.0, 16.8 |

**The wrong guess** was that the loop was what writes waited for, and that less work would mean less CPU. Batches shrink to fill whatever
time is saved. [The next entry](write-latency.md) is about what they did wait for.

**The cache filling up** was a cliff: 200 s into a run at 360,000 ops/s, the write p99 went from 12 ms to 140. Only reads earned an entry its place, so keys
that were only written or read strongly were evicted, and then fetched by the loop itself. And reading one cart from disk read a block of every
overlapping table, two dozen of them. Now writes to small keys count as use; a table that keeps waiting for the disk fetches keys as their writes
enter the log; strong requests fetch in the background; and a key's rows share one entry in each table's filter.
