# L12d: A move beside a vacant slot left two pairs

**Found by** a developer who was making or attacking a related fix.

**How it showed.** Beside a vacant slot, a leaver's vote was on its way to the newcomer when one of the two was cut off. The third voter went on with the other, with no founding, and acknowledged a write.
The one that was left out later vouched alone, and its founding overwrote that write. No disk was lost, and no operator said anything.

**Cause.** While the end of the change was uncommitted, the leaver's log and the newcomer's each said that its machine was in every quorum. Rule 2 kept either pair as if there were no other.

**Fix.** Beside a vacant slot the only change of voters is to fill it. And a later log that lacks one of a pair ends that pair, even if the same slot is vacant in it.

That alone had two drains wait for each other until `dead_after`, if the second was of the absent machine. So a machine that is being drained counts as dead after 15 s of silence.

**Tests.** `TestAVoterThatIsLeftOutAsItsPairChangesLearnsOfIt`, `TestALogThatKnowsOfAnotherPairEndsTheOldOne` and `TestADrainBesideAVacantSlotEndsOnceTheSlotHasAnHeir`.

**Cost.** A running machine's copy does not finish moving while another of its shard is away and has no heir.
