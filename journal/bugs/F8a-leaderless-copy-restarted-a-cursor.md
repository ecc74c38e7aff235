# F8a: A copy with no leader started a cursor again

**Found by** a fresh seed of the simulator, one of 160.

**How it showed.** A struck machine gave a follower the whole stream as it had been ten seconds before, with entries that had since been removed. One of those came after an entry whose writer had seen it.

**Cause.** The cursor named an epoch that the machine had missed. A stale copy [refuses such a cursor](F8-follower-skipped-entries.md), and a copy counted as stale if it was unwell or behind its leader.
This one had no leader to be behind, and felt well again as soon as an emptied neighbour answered its pings.

**Fix.** A copy that knows no leader is stale too.

**Cost.** During an election, a cursor that must start again gets `BEHIND` first.

**Test.** `TestAStruckMachineWithNoLeaderStartsNoCursorAgain`, which is given an entry again without the fix.
