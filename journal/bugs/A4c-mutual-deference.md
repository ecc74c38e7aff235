# A4c: two slow candidates deferred to each other for ever

**Found by** a developer, with the simulator's seeds or storms.

**How it showed.** In a simulated move beside a dead machine and a laggard, the log lost its leader and never elected another.

**Cause.** A candidate deferred to whoever asked for its vote, if any member had a better claim to lead. The best claim was the newcomer's, whose log was too short to win.
Since [a member that defers drops its campaign](A4-slow-quorum.md), the other two each dropped theirs.

**Fix.** A member defers only to a sender whose own claim is better, and a voter that is leaving has a claim too.

**Test.** `TestTwoSlowCandidatesDoNotDeferToEachOther`.

**Cost.** None.
