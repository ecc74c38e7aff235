# A4h: a node with no replica never tried a leader that was unwell

**Found by** a developer, with the simulator's seeds or storms.

**How it showed.** Seed 100010440 of f384c64 with `--lasting`. In a move, beside a dead machine, [a laggard led](A4a-leaver-leads-on.md). A node with no replica of the shard refused every write to it.

**Cause.** Such a node prefers a replica that is well to a leader that is not, and avoids only the one that declined last. The leaver and the newcomer were both well and both declined, so it went from one to the other.

**Fix.** After one has declined, it goes to the leader, well or not.

**Test.** `TestANodeWithNoReplicaTriesAnUnwellLeaderWhenOthersDecline`. With this change the seed still fails at f384c64, but later, and since [the move itself stalled the log](A4g-slow-move.md).

**Cost.** A request that was declined may be sent to a slow machine that has just handed over.
