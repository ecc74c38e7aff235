# F49: Nodes were sure of an outage that their clocks had not counted

**Found by** an independent test of the operator's tools, on real processes with a boot id each.

**How it showed.** The wall clocks had long been two minutes slow. Eight machines lost power for 40 s, and went on without the ninth, whose process had only been killed.
When that returned, a strong lock of 30 s was granted again after 6 s.

**Cause.** [F4r](F4r-restart-on-fast-clocks.md) errs towards too short an outage: it takes the clocks' lead off, and adds no lag. That makes old keys late. But the nodes became sure of the result,
so new lifetimes counted from it too, and the ninth machine's timestamps then made the time leap. Fast clocks that a reboot sets right did the same.

**Fix** (version 4). A node now saves a lag of most clocks, as well as a lead. While it has heard of no uptime, and some elector is unheard, its upper bound is the raw wall clocks plus that lag.
If the clocks had been right, the bounds are the same as before. Otherwise it stays unsure, so lifetimes count from the later time. Once all are heard, none of them can bring a later one.

| option | verdict |
| --- | --- |
| Add the lag to both bounds | Not built. If the reboot has set the clocks right, every lifetime ends early |
| Do not follow a late starter's timestamps | Not built. Nothing would expire until the time had caught up with them |

**Cost.** Meanwhile new lifetimes can be too long by the clocks' earlier error, which is listed under [F48](F48-unsure-after-a-step.md).

**What stayed,** until [the nodes came to wait for every machine](../counting-an-outage.md). Clocks that were right, and fall behind in the outage, give no bound. Nor does a node wait for a machine that holds none of its first shard, which an independent test has shown with twelve machines
(`TestALateStarterOutsideTheShardShortensNoLifetime`). To wait for every machine is left to try. A large cluster would then seldom be sure.

**A fault in the first fix,** found by an independent test of it. Nodes that stayed unsure took their lower bound afresh from the wall clocks, and so followed a jump long after the outage.
A node now recalls no more than its wall clock read at its start, plus its monotonic time since. Those votes bind a late starter too. To fix the lower bound once instead would not have, and it could never have risen as more clocks were heard.
A slow clock that is set right after its node has started thus counts too little of the outage, and keys go late.

**Tests.** `TestNodesThatAwaitALateStarterFollowNoJumpOfTheClocks`, with the mutant `time-wall-at-start`, and `TestALateStarterShortensNoLifetimeThatBeganAfterAPowerCut`, with the mutant `time-late-starter`. The first cases pass.
