# F14a: A cluster with reservations or expired keys passed for empty

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A stock of 10 was backed up, 4 were reserved, and the key was deleted. A restore succeeded, and the stock became 14 when the reservation lapsed.
In another run, a trial key expired just before a restore. Its tombstone was collected half way through, and the restore failed. An admin whose level was strong could not restore at all.

**Cause.** The look for content was one bare `SCAN`, at the user's own level. It shows neither reservations nor keys that await reclaiming.

**Fix.** Each shard is also asked in each region, after a mark. Any reservation refuses the restore, even a confirmed one, whose id would answer for the backup's. A row in an index of deadlines is waited for, up to two minutes.
The restore's start is marked after that. The scan logs in as causal.
A collection that was emptied without `DEL` keeps its deadline, which could come during the restore. One that is too far off to wait for refuses it at once.

The first form never found a cluster with three nodes a region empty: only leaders read those indexes, and an unread one may have rows. Tests with one node a region passed.

**Tests.** `TestAClusterWithAReservationIsNotEmpty`, `TestADeadlineWithNoKeyRefusesARestoreUntilItIsDeleted`, `TestAKeyThatHasExpiredDoesNotStopARestore` and `TestAnAdminOfAnyLevelCanRestore`.

**Cost.** Four more rounds of marks. A cluster that has confirmed a reservation takes no restore for a day. Nodes of earlier releases refuse the new step, before anything is written.
