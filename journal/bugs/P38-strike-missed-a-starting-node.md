# P38: A node that starts after a strike does not learn of it (partly open)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** `eu-1` and `eu-2` lost power, `eu-1` was struck, and `eu-2` then started. Three shards of four still waited for `eu-1` 45 s later. A second strike ended that.

**Cause.** The tool tells only the processes that answer, and each keeps the order in memory. The member that must propose a bootstrap may be none of those.

| option | verdict |
| --- | --- |
| Keep it on disk, or in the map | A snapshot would bring back a strike that had ended. The map needs a strong log, which may be what waits |
| Every node that has a strike passes it on | One that was cut off while the machine returned would revive it |
| Only a witness passes it on | Built, and taken out again: it lost a write |

**The attempt.** A node told each neighbour that had just started of its strikes. It stopped for good if it lost touch with a region, or if a peer heard the struck machine.
That ended the wait, and passed 200 seeds with strikes and a script with three ways to miss a return.

An independent test of it then lost a write on real processes. `ap` was cut off, killed and struck. It started again behind the cut, acknowledged a write, and lost power.
After the heal two of its machines started on empty disks. They took the old strike from abroad, and went on without the third, which had the write.
The wrong guess was that a node which has lost touch with nobody would have noticed a return. A struck region is out of touch from the first.

**Why a narrower rule does not do.** Take the first case. `eu-2` was as silent as `eu-1`. In another history both were only stopped, ran together behind a cut, and took a write, and `eu-2` then went back to a snapshot.
Nobody who runs can tell the two apart. So only a new word from the operator may let `eu-2` give up `eu-1`'s copy.

`strike` and its help now say to give it again.

**The part that is mended.** Since [P38a](P38a-strike-outlives-a-return.md), answers list their strikes, and a strike holds only while it has enough witnesses.
So a proposer can safely act on another member's. It never takes that for its own, which is how the first attempt went wrong.
That covers a process that restarts with its proof, and in a strong log a machine that reboots, if it makes no quorum with the silent ones.

**The part that cannot be.** The first case stays. `TestAStrikeGivesUpNoWriteOfAPairThatReturnedBehindACut/the_partner_goes_back` now plays the other history, in which to go on loses a later write.

**Tests.** `TestAStrikeReachesAProposerThatRestartsAfterIt` passes. `TestAStrikeReachesAMachineThatStartsAfterIt` is expected to fail. Any fix must pass `TestAStrikeGivesUpNoWriteOfARegionThatReturnedBehindACut`, which failed with the attempt.
