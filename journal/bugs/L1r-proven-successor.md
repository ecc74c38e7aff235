# L1r: A successor from a history that was given up stood in for the machine that had a write

**Found by** a tester who attacked the fix of L1n, on real processes.

**How it showed.** One machine was replaced, and all but its successor were then restored from before that. The successor had only been stopped, so it had proof of its disk. The replaced machine and a second acknowledged a write, and the second was killed.
The successor returned with its map, and started the shard again with the third. The write was lost, and a read with its token gave the older value. That was so before L1n's fix too.

**Cause.** [A bootstrap with proof](L1m-map-given-up.md) hears no outsiders, since the proven disks meet every quorum. But they were counted against the map's members, and the log's own voters were others.

**Fix.** A machine that the best sound log still gives a vote, and that the map does not list, counts as one more absent member. So does one that took part in a later founding which a sound member has promised.
The shard then waits for the second machine. In one history this hardly applies: a map drops a machine only after the log has, and the best proven log has all that was committed.

**Tests.** `TestAProvenSuccessorOfAHistoryThatWasGivenUpStandsInForNobody` and `TestAVoterThatTheMapDoesNotListCountsAsAbsent`, with the mutants `unlisted-voter` and `unlisted-founder`.
One case of the rules' table, whose logs name a machine that has left, now expects a doubt of three and not two. No word could end either.

A tester of that fix saw that two histories can have foundings of one generation, which its first form missed. That tester also showed that the write is still lost if the second machine returns empty, and the first has been removed: see [L1u](L1u-one-holder-removed.md).

**Cost.** That wait, which takes a map of a history that was given up, or a member that promised a founding which failed, and then missed both the next one and a move. And if the only disk with proof is from before a move, a founding's doubt is one greater, so a word that comes after it may not end [the wait for accounts](L18g-overtaken-in-a-stream.md).
