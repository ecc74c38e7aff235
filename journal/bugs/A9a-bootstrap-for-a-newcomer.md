# A9a: a bootstrap that was begun for a move's newcomer stopped the shard for good

**How it showed.** A shard's leader died as another of its machines was drained, and the third lagged by 2 s. The shard then waited for the dead machine, though two voters had never stopped running.

**Found by** a developer's script for [A4g](A4g-slow-move.md).

**Cause.** A group that needs a laggard for its election is bootstrapped instead if a restarted member waits to get its vote back. The newcomer of a move was taken for one. The leaver and the newcomer gave up their IDs,
and the laggard, which had meanwhile been elected, refused. That left one voter, and a promise that [stopped every later bootstrap](A9b-promise-in-a-move.md).

**Fix.** A machine that has no slot in the log is no reason for a bootstrap while the voters can elect, unless one of them is fetching a snapshot. This only takes away an occasion for a bootstrap, and changes no rule for one.

**Tests.** `TestAMoveBesideADeadMachineAndALaggardStallsNoWrite`, and a case of `TestAGroupThatCanElectIsLeftToIt`.

**Cost.** If it is the dead machine that is leaving, its heir gets its vote by an election and a swap with the laggard, which is about two round trips later.
