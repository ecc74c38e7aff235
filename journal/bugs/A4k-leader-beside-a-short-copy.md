# A4k: A slow leader stepped down during a short copy

**Found by** a fresh seed of the simulator: 8103442 with `--lasting`, at 18d0064d. Service was late, and no answer was wrong.

**How it showed.** One machine of a shard lagged by 2.9 s, and another rebooted. The rebooted one had its vote back after 24 s, where 21.6 are owed.

**Cause.** The laggard needed a snapshot, and a member is silent while it fetches one. The leader took that for the loss of its majority and stepped down,
2.4 s before the copy ended. A second slow election then cost 5.8 s.

**Fix.** A leader whose quorum is slow puts off that check by one round trip when a voter asks it for a snapshot, once in each term.

That alone changed nothing in the seed. The leader did not know that its quorum was slow: it probes nobody, and so counted the rebooted machine's dead ID
as a prompt voter. It now goes by the join that the new ID has sent it.

| option | verdict |
| --- | --- |
| Allow the oracle a second election | It would excuse a wait that need not be |
| Have a member answer heartbeats while it copies | A leader would stay through a long copy, in which nothing commits, and [a newcomer could not be given the vote](A2-copying-voter.md) |
| **Wait one round trip, once in a term (built)** | A copy of one page costs no election. A longer one is noticed one round trip later |

With both parts, at 18d0064d, the seed passes. But the second part also changes its earlier schedule, so the script is the better evidence.

**Test.** `TestASlowLeaderOutlastsAShortCopyByTheVoterThatItNeeds`.
