# K4: Spans and a replay left a key with different vectors

**Found by** running `TestSpansLeaveTheRowsThatAReplayDoes` beyond its 60 seeds. Of 400, seeds 198 and 230 failed.

**How it showed.** A key's vector differed in the receiving region's own entry, or a later local stamp differed by one.
Values were equal, and so were the replicas of either side.

**Cause.** The fault was in the test. `SREM` and `ZREM` repeat a removal that they find, in case that one is lost with its disks.
So a sender can stream a tombstone again after the receiver has collected it. A replay stores it once more. A fold cannot tell
it from the first, and leaves it out. The test allowed for that. But it then gave both sides the same local removal, which found
a tombstone to repeat on one side only. From there on the two had not made the same writes.

Neither side is wrong. The tombstone ends a write from before the horizon, which every region has deleted, and both sides'
vectors name the sender's removal. All replicas of a shard go the same way, since their log decides it.

**Considered.** A replay could drop such tombstones too. That would put a rule that discards deletions on the path of every remote
write, for no change in any reply.

**Fix.** The test has the same writes and seeds, and plays 400. When a local write changes only one side, it demands that the write
be nothing but tombstones from before the horizon, of cells that the other side lacks. It gives that side the same write, and
compares all that it did before. It now also demands the same reply to every local write.

In version 4 a withdrawn deadline is such a tombstone too, and a write that finds one takes a stamp to clear it. So the test gives both
sides that one before the write. Leaving it out of a fold was tried, and only moved the difference to other seeds, in which the replay took the stamp.
Seeds 0 to 2,399 pass.
