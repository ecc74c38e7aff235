# L1s: A machine that was paused through a restore seconded its own map

**Found by** a tester who attacked the fixes of A50 to A52, on real processes.

**How it showed.** Three machines were removed. One other was paused, and all the rest were restored from before the removal. When it woke, every node took its map, and a shard started afresh without four acknowledged writes.

**Cause.** It read the frames that had waited for it, whose senders had had that map. One of those had yet to start again, so it counted as a second machine with the map.

**Fix.** A peer backs a map only if its latest frame was under five seconds on its way, by the receiver's own clock.

**Test.** `TestAMachineThatWasPausedThroughARestoreDoesNotSecondItsOwnMap`, with the mutant `stale-backing`.

**Cost.** A peer that lags by more than that backs no map. A pause so short that the rest of the cluster was restored within it would still go unnoticed, and count as two disks in [L1n](L1n-holders-removed.md).
