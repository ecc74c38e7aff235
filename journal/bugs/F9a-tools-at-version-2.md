# F9a: Tools did half their work across versions

**Found by** an independent test of the operator's tools, on real processes, and a review.

**How it showed.** At version 2, a restore wrote the keys and was then refused their deadlines. An import left a hash with no deadline, and `--replace` deleted a key and wrote nothing.
A backup taken there had format 2, which the release that one could still go back to refuses. That release's own tool backed up and restored a cluster at version 3, and lost every deadline.

**Cause.** No tool compared its work with the active version, and no node asked what its tool knew.

**Fix.** Before version 3, a restore reads the backup for deadlines, members and reservations before its claim, and a backup has format 1. An import tries a read of version 3 before the first write of a key that needs it.
The older tool names no format, and neither does that of version 3, which must go on working. So a node knows the older one by its steps, and refuses to give it a deadline or member, or to take deadlines beside cells.

**Tests.** `TestAtVersionTwoAToolDoesAllOrNothing`, on the folders of version 2, and `TestAToolThatWouldLoseDeadlinesIsRefused`.

**Cost.** A restore at version 2 reads the backup once more. The older tool, given a backup with deadlines that it took before this fix, fails part way; the present one restores it.
