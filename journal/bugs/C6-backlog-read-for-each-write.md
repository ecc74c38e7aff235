# C6: a cut-off region stalled once its backlog passed the limit

**Found by** the review of 0b1e928.

**How it showed.** With 600 MiB of backlog and a limit of 1 MiB, small writes in the cut-off region took up to 2.2 s, and a quarter of them failed.

**Cause.** For each entry the leader read the whole excess from disk, to find how far to trim. It then trimmed nothing, since no other region had those writes.

**Fix.** `Exchange.Trim` first works out how far it may trim at all, and reads no further.

**Test.** `TestABacklogPastItsLimitIsNotReadForEachWrite`. Without the fix, 20 small writes read 447 MiB of a backlog of 23 MiB.
On real processes the first case's slowest write now takes 18 ms, and none fails (one run).

**Cost.** None.
