# A22: status advised a `trust-disks` that did not end the wait

**Found by** a tester who attacked the fix of L1m, on real processes.

**How it showed.** Five drained machines were off when the whole cluster lost power, so the strong logs [waited for them](L1m-map-given-up.md). `status` advised `trust-disks` for one region, which succeeded and changed nothing. No release had it.

**Cause.** `status` names the regions whose members say that a word would help. Only the proposer knew of this wait.

**Fix.** Every member of a log that may lose entries, and has outsiders to ask, says so.

**Test.** `TestEveryRegionSaysThatAWordWouldEndAWaitForOutsiders`.

**Cost.** None. The wait itself stays, also for drained machines, since the map that says that they hold nothing is what is in doubt.
