# A210: A backlog of cold keys stalls the regions that were not cut off

**Open. Found by** an independent test of replication, on real processes.

**How it shows.** In a cut of 25 s, a region rewrote 120,000 keys that were in no cache, which is too few for a span. After the heal, a lone writer in another region was held up for 10 to 18 s in all,
and got `UNKNOWN` or `NOQUORUM`. Bare reads got `NOQUORUM`. The same writes with no cut cost no request.

**Cause.** A backlog is revealed in steps, so that requests are served in between. But the leader proposes a step at every tick, without waiting for the last to be applied, and each waits for its keys from the disk.
So the whole backlog is soon committed and not applied, and a client's write stands behind it.

**Why it is open.** One trial took no further step while the log was applying or two entries were in flight. No request then failed. That was one run, and what it costs a heal under load was not measured.

**Test.** `TestARegionThatWasNotCutOffTakesWritesWhileItRevealsColdKeys`, which is expected to fail. It has fewer keys, and a slower disk.
