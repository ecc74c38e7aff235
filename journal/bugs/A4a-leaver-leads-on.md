# A4a: a leader that was leaving led on, and strong requests stopped

**Found by** a developer, with the simulator's seeds or storms.

**How it showed.** In the simulator's first runs with moves among the lasting faults: a machine was drained while the other two of its log were slow, or one slow and one dead.
The move never ended, and the region refused the shard's strong requests.

**Cause.** A leader handed over only to a member that was not unwell, and a leader's vote cannot be moved. Its vote in the strong log did move, so it could not serve
strong requests, and the others were unfit to.

**Fix.** A leader that is leaving hands over to an unwell member if there is no other. A slow leader then has to let the newcomer in, and would step down before it
could hear from that, so it puts off its check of the quorum for as long.

**Tests.** `TestALeaderThatIsLeavingHandsOverEvenToTheUnwell`, `TestASlowLeaderOutlastsTheSwapThatItMade`.

**Cost.** Until the newcomer has its copy, a laggard may lead, which doubles the time that a write takes.
