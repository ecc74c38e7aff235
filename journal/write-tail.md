# What is left in a write's tail

**Problem.** A write's p99 is about 9 ms at 250,000 ops/s and 12 to 14 at 400,000, against a limit of 10. The slope is gentle, so each millisecond is worth much.

**Taking things away** (measured, behind switches that are not in the history). With no garbage collection, no checkpoints and a sleep of 0.6 ms in place of
the log's commit, the best p99 was still 13.7. So none of the three was the cause. A profile of blocking found one: the core parked 90 times a second on the cache's single
mutex, and often resumed on another thread.

| change | effect at 400,000 ops/s | kept? |
| --- | --- | --- |
| A mutex for each of the index's 256 parts; cells in reused memory; frames reused; keys prefetched as they enter the log (together) | p99 10.5 to 11.7, and once 19.7, against 12.4 to 13.1 | yes |
| Frames in a region 0.25 ms apart, not 1 | p50 0.3 to 0.6 lower (measured at 0.5 ms and at none); about 3% fewer ops per CPU-second | yes |
| Pacing flushes, and slower compactions | a commit's p90 1.5 ms against 1.9; the upper quartile of a second's p99 11.3 against 12.6 | yes |
| Pacing checkpoints; a goroutine to send distant frames; profile-guided builds; spinning; yielding; short time slices; checkpoints at idle priority; proposing twice as often | nothing that repeated | no |
| Recent `ONCE` replies kept as the rows of their checkpoint, not in a map that the core walked at each one | with a flash sale of 50,000, the shop's p99 17 against 62 (single runs, the first on more load) | yes |

Separate runs differ by more than most of these. So for the middle rows we switched settings at random every few seconds within one run, and compared seconds.

**The gain in short runs is not established.** Six alternating runs of `d4fdf13` and the result were about half on a busy host, and the worst was the new code's:
at 400,000 the old had 12.0, 13.1, 14.1, 19.5, 19.7 and 27.5, and the new 11.4, 11.6, 12.7, 25.0, 26.0 and 42.2. Its last three came while the host was taking processors away.

**A wrong turn.** The pace of flushes was first set only between commits, so a commit that waited for a flush could not raise it, and one waited 15 s.

**Not built: a log of our own.** With the sleep in place of Pebble's log the p99 was 10.6 against 11.0, and the servers used 13% less CPU, most of which any
log would spend on fsync. That is the most that it could gain, and not worth owning a storage engine.

**What remains.** A node's threads together wait for a processor half of the time, though a third of the processors are idle: the kernel that we measure on packs threads onto few.
A write needs about eight wake-ups, and one that lands behind a busy thread can wait 4 ms. The nine nodes also write 275 MB/s to their one disk. Next we would use one
connection for both directions between peers, so that acknowledgements ride on frames (4% of the CPU), and stop writing log entries twice.
