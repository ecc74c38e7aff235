# F28: One broken link stranded writes for their whole timeout

**Found by** an independent check of clients' records.

**How it showed.** When the link between two nodes of a region broke, frames went round it within a second. But 2 to 9 writes
that had been sent just then waited out their 5 s, and ended `UNKNOWN`. Strong writes did the same when a link between regions broke.

**Cause.** A follower sent each proposal to its leader once, and again only in a new term. A way round keeps the leader.

**Fix.** From version 4 a proposal has a serial number, and a leader takes each number once in its term. The follower sends it
again when the route changes, and otherwise after five heartbeats or more, with pauses that double. Each proposal also names the oldest that
its sender still awaits, so the leader remembers no more than are in flight, and refuses a stray copy of an earlier one.
That mends every loss of a proposal on its way, in both kinds of log. At version 3 such a write still ends `UNKNOWN`.

**Considered.** Within a region proposals keep their order, so a follower that sees a later one applied knows the earlier to be lost.
That needs no new message, but it needs a later write, and does not hold for strong logs, whose leaders hold some commands back.

**Cost.** In two runs of 12,000 writes none failed, and the slowest took 0.59 s. A forwarded proposal has two more numbers and a list
of its tickets, and packing a command has one more look in a map. That is on a write's path, and was not measured.

**Tests.** `TestAWriteThatIsSentAsItsLinkBreaksIsAppliedOnce` and `TestALeaderTakesEachProposalOnceAndRemembersFew`.
