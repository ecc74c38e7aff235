# V41: one stopped shard got `PARTIAL` requests refused

**Found by** an independent test of [V10](V10-partial-read-went-backward.md)'s fix, which caused it. That fix asks every shard what it has shown, and does without one only if that has no leader.
A survivor that had led goes on being named so, and every survey then fails.

**What failed.** [A fix](V41-silence-for-a-stopped-shard.patch) took a shard for stopped if all but one of its holders had been silent for 1.5 s. A second independent test split a region of five into two and three machines.
On the small side, `PARTIAL` reads then went backward for 14 keys of 14. Silence does not show that a shard has stopped, so the fix was undone: a refusal is better than a wrong answer.

**The same mistake was there already.** A shard with no leader in hearing was taken for stopped on the small side of a split, while it worked on the other. The simulator showed that in four runs of four.
Two tries on real processes got only `BEHIND` there, and no wrong answer.

We had meant to believe the silence at a node that hears most of its region. That is not enough: a shard's two other holders can be on the small side, and work there.

**Fix.** Four rules replace the one.

1. A call that a survey has cut is refused if the shard of any of its keys did not answer. So no key reads backward, whatever was wrongly taken for stopped.
2. A shard counts as stopped only if the node hears most of its region and some other region, and nobody whom it hears is linked with a silent holder (`peers.GoneForAll`).
3. A holder that has heard neither of the others for 1.5 s says so to a survey at once, unless it is a lone voter. Only it knows that, so a lone voter that is slow is not passed over.
4. A frontier passes a shard only where at least half of the region is heard, or both other regions are (`peers.MayPassShards`).

The fourth came from attacking the other three on real processes. Two machines of `us` were parted from all but `ap`, and each side of `us` passed the other's shards. A client read an effect on the small side,
and `PARTIAL` on the large side then gave the old values of 12 of its causes. Before, a survivor that still led had happened to fail those surveys.
Now a side that passes shards is either no minority, or is heard of through any region that the other side hears. So wherever a survey does without a shard, that shard shows only what all the others had received.
Nodes of the previous release pass shards on any side, so this holds once none is left.

**Cost.** The last replica of a stopped shard no longer answers a call that is cut. Beside a stopped shard, `PARTIAL` is refused if half of the region is down, or both other regions are away.
If most of a region's machines are down and another region is away too, its working shards show no new writes of the third. Nothing is stored or sent in a new form.

**Result.** On 15 processes, with `ap` cut off and two of a shard's machines dead in `us`, 5 of 24 `PARTIAL` reads were served before. Now 18 are, and the other six are of the stopped shards.

**Tests.** `TestASurveyFindsThatAShardHasStoppedThoughItsLeaderLives`, `TestASurveyTakesNoShardForStoppedThatWorksBeyondASplit`, `TestASurveyHearsALoneVoter`,
`TestTheSmallSideOfASplitRegionShowsNothingThatASurveyWouldMiss`, `TestASurveyDoesWithoutNoShardUnlessItHearsMostOfItsRegionAndAnother` and `TestAPartialCallIsRefusedOnAShardThatTheSurveyDidWithout`.
