# Two Pebble stores, and what happens when the disk fails

*Partly superseded: [checkpoints are now tables of their own, and most log entries outlive the memtable](write-latency.md).
[Only the damaged store is set aside, and its node does not count as empty](bugs/L17-damaged-is-not-empty.md).*

**Problem.** Raft logs want a fast fsync and are deleted within seconds. Applied state wants large batches and
fast misses. In one database a checkpoint would delay log writes, since they share a write-ahead log
(reasoned). And Pebble treats any failed commit as fatal, including a full disk.

**The log store.** Measured with 20,000 commits of 10 KB, truncated every 1,000: commit p50 0.37 ms, p99 0.83 ms,
p99.9 1.3 ms, worst 9 ms. Of 198 MiB written, 7 MiB outlived the 32 MiB memtable.

**Span deletions are not free.** After a commit that has one, the next read sorts all of those in the
memtable, with the core's lock held. Measured cost of that read:

| span deletions in the memtable | 20 | 1,000 | 4,000 |
| --- | --- | --- | --- |
| apart from each other | 0.07 ms | 0.3 ms | 1.4 ms |
| all from the same start | 0.09 ms | 13 ms | 302 ms |

So a memtable with any is flushed within 20 s. Callers should start each deletion where the last ended, and
delete a few known rows one by one.

**Failures.** The core has no disk errors, so each becomes something that it already survives:

| failure | becomes | why not otherwise |
| --- | --- | --- |
| no space for a write | a slow disk: wait, and go on from the last byte written | a crash would come back to the same full disk |
| a failed fsync, for any reason | a restart | the kernel may drop the pages and report success next time |
| damaged files | a restart with an empty disk; the files move to `damaged-N` | they may hold the last copy of something, so they are never deleted; at eight such folders the node stops |
| other errors at start, such as permissions or another release's format | an exit | the data may be fine |

A restart replaces the process and keeps its pid. Reopening in place would mean unwinding a core stopped in
mid-event, and Pebble goroutines stopped holding locks (reasoned).

Writes are refused 256 MiB before the disk is full ([now earlier](bugs/C5-full-disk.md)). Tried by hand on a 200 MiB tmpfs, with a stand-in for the
core: filling it under writes, starting on it full, and scribbling on live tables each recovered without help.

**Known cost.** One bad block empties the whole node, which then copies everything from its peers.

**Opening waited for a compaction.** Pebble starts one as it replays its log, and then waits for it before it sweeps old files. With 8 GB
a node that took up to 3 s, and it grows with the data. Pebble's switch for compactions cannot be turned back on, so `scheduler.go` refuses them until the store is open.
