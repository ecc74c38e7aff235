# L3f: A bootstrap counted on a promise that was on no disk

**Found by** a developer who was making or attacking a related fix.

**How it showed.** In two ways, each of which ended in a lost write after a true `trust-disks`. A member's disk hung just as it promised, and the proposer's entry then outranked what the other two went on to write.
And in a move, a hung voter and a newcomer made up a majority, after which the old voters' disks showed nothing of the newcomer's vote.

**Cause.** A hung member promises from memory, which a reboot loses. That is sound only if those who do write the promise are in every quorum.

**Fix.** A member promises from memory only if the proposer counted it as hung. In a move it is counted so only if a quorum of the log's own voters can write.

**Tests.** `TestAMemberThatHangsAsItPromisesLetsNoEntryOutrankLaterWrites` and `TestAPromiseThatAHungDiskForgotHidesNoNewcomersVote`.

**Cost.** In a move, a hung member beside an absent one counts as absent too. A prepare has one more field.
