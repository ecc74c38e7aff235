# A29: hidden writes beyond the window stop strong writes with ids after a founding

**Found by** a tester who attacked the fix of A26, on real processes.

**How it shows.** As [A26](A26-many-hidden-writes.md), with 12 MB of writes to the healthy shard. Its strong writes with ids got `NOQUORUM` in all three regions, until the stopped shard came back or the disks were trusted. Nothing was lost.

**Cause.** A region is sent only a window of the writes that it cannot yet show. So its stream never reaches the account, and the index is never asked.

**Fix.** A region's report says how far it needs each stream though it can show none of it. That was its leap, and is now the later of its leap and the account (`stream/report.go`).
What it has committed up to there leaves the window. What is still on its way counts as before, so no queue in memory grows: the hidden writes wait on disk, and the index lists only those that hold a strong write.

**Cost.** After a founding, a region takes onto its disk all that another wrote before its account, and no longer only 4 MiB of each stream. It is what the region would have taken once it could show them, and a disk that is short of room refuses it as before.
A backlog from before an account no longer drains in step across shards. No format has changed.

**Test.** `TestHiddenWritesBeyondTheWindowStopNoCheckoutWithAnID`, and `TestWritesThatAreStillHiddenBeyondTheWindowStopNoCheckoutWithAnID` with the mutant `strong-orphan-window`.
