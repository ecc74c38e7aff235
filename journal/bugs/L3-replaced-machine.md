# L3: A machine that was replaced counted as proof

**Found by** the review of 0b1e928.

**How it showed.** A machine was stopped and replaced under its name, and later put back with its memory intact. It and a lagging neighbour passed for a proven majority, and a write was erased.

**Cause.** A memento proves what a machine acknowledged. The rules took that for what its *name* had.

**Fix.** A memento has a *life*: the whole of the first voter ID taken with it, so two lives are alike no more often than two IDs. Logs record the life behind each vote, and a promise records the
lives of all who take part, in case its entry never arrives. A member loses its proof if any participant has seen its name under a later life. If all were replaced at once, no member can know,
but that was a founding: every proof is void if no sound member knows of the register's latest, members that have all just started give the strong log up to three seconds to tell them, and a running group that learns of one stops.

**Tests.** `TestAMachineThatWasReplacedProvesNothing` and `TestARegionThatGoesBackToAllItsOldMachinesRecovers`; on real processes, `TestAMachineThatWasReplacedIsNoProofWhenItReturns` and `TestARegionThatGoesBackToItsOldMachinesIsNotStale`.

**Cost.** Eight bytes for each member in a header, and in a log's first row during a bootstrap. A shard whose processes all restart at once serves again 0.3 s later in a cut, and otherwise once the strong log has caught up.

**What is left: L3a.** Put back a majority of old machines in a cut, with none present that met their successors. Their disks, their mementos and all that they hear are then just as if
their processes had been stopped for that long and started again, and a cut-off region must serve after that. No rule can treat the two differently.
