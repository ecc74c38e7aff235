# K86: The oracle for `XFOLLOW` missed a recovery

**Found by** a fresh seed of the simulator, 7730035 at d1bce3a7.

**How it showed.** A follower got a stream again from its start, and was then said to have skipped an entry.

**Cause.** The oracle was wrong twice. The cursor came from `ap`, which was cut off, and rested on a write that had not left it. The strong log then recovered without
that struck region. `eu` could not tell the missing write from a strong removal that had been given up, so it [started the cursor again](F8-follower-skipped-entries.md), as P110 allows after a recovery.
The oracle knew a recovery only by the end of a regional epoch, and this one had ended none. Having reported the repeat, it dropped the rest of the reply, which had the entry that it later missed.

**Fix.** The world also notes when a shard's strong log writes a region off, and the oracle reads each reply to its end. A strike alone still excuses nothing. The product has not changed.

**Test.** `TestTheOracleLetsACursorStartAgainOnlyOnceARegionIsWrittenOff`. Through a cut and two reboots the oracle allows no repeat. After the strike the cursor starts again, with no epoch ended.
