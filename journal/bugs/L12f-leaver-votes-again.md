# L12f: The map let go of a leaver that had a vote again

**Found by** a developer who was making or attacking a related fix.

**How it showed.** A regional log had confirmed its move, and a cut kept the strong log from doing so. A founding then gave the leaver the vote of a dead machine that had no heir. The map let the leaver go, and it erased a voter's copy.
By reading, a write that only it and one other had acknowledged would then have had one copy, which a later bootstrap need not have heard from. No script showed that.

**Cause.** The confirmation outlasted the voters that it spoke of.

**Fix.** A member reports its move as done only while no leaver has a vote.

**Test.** `TestALeaverThatHasAVoteAgainKeepsItsCopy`.

**Cost.** That move waits for the dead machine or its heir.
