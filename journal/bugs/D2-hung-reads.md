# D2: A disk whose reads hung went unnoticed

**Found by** an independent test on a block device that took writes and answered no read.

**How it showed.** Each read of an uncached key at that node waited 2 s and got `OVERLOADED`. After 30 s `/readyz` was still 200, and `status` said `Healthy`.

**Cause.** The core and the host's watchdog timed only writes.

**Fix.** Every read of a store's file is counted while it is under way (`patient/hung_reads.go`), and the watchdog finds one that does not end, even among others that do. The rest is as for a write:
`status` names the node after 2 s, it hands over its leads and counts as hung after 3 s, and it withdraws after 20 s. It returns when the disk answers.

**What was not chosen.** The core could time its fetches. But those wait their turn, so an overload would make every node of a region call itself hung. It also sees no read of a merge or of the scrub.

**Cost.** Two atomic additions for each read of the disk. A node with one stuck read no longer serves the keys that it has cached.

**Tests.** `TestOneReadThatHangsIsFoundAmongOthersThatEnd` and `TestANodeWithdrawsWhileAReadHangsThoughItsWritesWork`. On that device, `status` named the node within 4 s, and no write at its neighbour failed.
