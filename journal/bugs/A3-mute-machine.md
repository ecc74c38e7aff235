# A3: a leader that heard but could not send stopped its shards

**Found by** the review of 0b1e928.

**How it showed.** With one leader's frames to other regions dropped, its region's writes to that shard reached no other, for as long as
the fault lasted. A strong leader that could not send within its region kept leading, and its neighbours refused every strong request.

**Cause.** Only hearing was checked. A node took a detour only if it was linked with the far region, called itself stranded only if it heard
nothing from abroad, and took an old echo for a prompt answer. The reverse was as bad: a machine that heard nothing counted as alive, so it never lost its vote.

**Fix.** A link counts only if it works both ways, for [detours](A13-cut-within-a-region.md), for health, and for whom to hand over to. A node that has heard nothing
from a neighbour for 4 s says so in its frames, and the neighbour takes those for silence. So after 4 s nothing above `peers` sees a link that works one way.

**Tests.** `TestALeaderThatCannotSendAbroadStopsNothing`, `TestAStrongLeaderThatCannotSendAtHomeHandsOver`, `TestAMachineThatHearsNothingCountsAsDead`.

**Cost.** After a cut of over 4 s, the first frames each way are dropped, so a heal takes a round trip longer. Frames have one more flag.
