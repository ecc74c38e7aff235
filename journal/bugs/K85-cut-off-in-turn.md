# K85: Two machines that were cut off in turn were lost at one moment

**Found by** an independent review of [tests that had been eased](K73-eased-tests-restored.md).

**How it showed.** One of a shard's machines was cut from all others but a second. Twenty seconds later the second was cut off too. The third did not go on alone, which breaks P86, and the region had the effects of [A1a](A1-stopped-shard.md).

**Cause.** A member lost its vote only for silence. The leader still heard the first, directly or by a detour, so the third was never in every quorum.

**Fix.** A member is *tethered* if it has direct links with neither another region nor most of its own, while the leader has one abroad. After 15 s of that it loses its vote, and is not let back in until that ends.
Every frame already lists its sender's links, so nothing new is sent.

| option | verdict |
| --- | --- |
| Take the vote of any member that the leader hears only by a detour | Misses the case in which the relay leads, and one cut link would cost a vote |
| Take a tethered member's vote in every cluster | With three machines to a region nobody goes on alone, so the vote would go for nothing |
| Only where a lone voter is allowed (chosen) | |

The simulator's script had severed the detours too, and so showed the bug only when the second machine led. It now also plays each place of the leader with detours.

**Tests.** `TestTheLastMachineGoesOnAfterTwoAreCutOffInTurn`, with the mutant `tethered-voter`, and `TestTwoMachinesThatAreCutOffInTurnGiveNothingStale`. The standing check's `lone-voter` demands service in its last round.

**Cost.** A tethered machine passes its requests on, and a move of its shard waits for it, as `status` says. If the third machine dies first, the other two need a founding, and so the strong log, where an election did.
