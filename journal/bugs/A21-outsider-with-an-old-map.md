# A21: one machine that held nothing blocked a region's recovery for good

**Found by** a tester who attacked the fix of L1m, on real processes.

**How it showed.** A drained machine came back with a hung disk, so that it could not store the new map. The other three rebooted, and it was switched off. Six shards of eight went on waiting for it.
No release had it: it came of [L1m](L1m-map-given-up.md)'s fix.

**Cause.** It had answered that it still ran the log, and the proposer kept that answer for ever.

**Fix.** A machine that gave that answer counts as silent once it is gone, or its disk has hung. One silent machine is no quorum, and holds nothing up.

**Test.** `TestAMachineThatDiesWithAnOldMapBlocksNoRecovery`.

**Cost.** None beyond that of any silent outsider: under a map that was given up, what it alone holds is set aside when it returns.
