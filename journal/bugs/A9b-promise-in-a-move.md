# A9b: a bootstrap that is cut short in a move, beside an absent machine, stopped the next

**How it showed.** One machine was away and still had its vote, another was being drained, and a restart called for a bootstrap. Some promised it, and it did not finish, because its proposer restarted or a member refused.
The shard then waited for the absent machine. Nothing was lost.

**Found by** a developer's script for [A4g](A4g-slow-move.md), by way of [A9a](A9a-bootstrap-for-a-newcomer.md), which needed no restart and is mended.

**Cause.** The best log shows that [the newcomer never voted](A9-bootstrap-in-a-move.md) only if nobody has promised a later bootstrap. That one might have given the newcomer a vote, with which it and the absent machine
went on, before its disk was emptied.

**Fix.** A member's memento lists the lives of the proposers to whom it has promised. A promise is passed over if every one of those takes part in the new bootstrap, with the same life, a proven disk that is not hung, and a log that lacks the entry.

That is safe because an entry leaves its proposer only once it is on that disk and in that memento. So a proven log without it shows that nobody ever got it. Nobody will, either: to take part, the proposer takes a new ID
and drops its proposal, and it takes part only if its log is still as it answered. The earlier bootstrap then did no more than to have some members take new IDs, as a restart does, and the old rule covers that.

**Other rules that were considered.**

- To pass over a promise that was made only with machines that are here. But if the newcomer proposed that bootstrap, its log alone has the entry, and with an absent machine whose log is from before an earlier move it can bootstrap again.
- To have a proposer say that it has withdrawn. That is safe, but it forgets when it restarts, which is the likeliest way to get here.
- To take the newcomer's memento as proof that it has not voted since the promise. That may be right, but it is a new kind of proof, and we had no argument for it that covers replaced machines and strikes.

**What stays.** The shard still waits if the proposer is the machine that is away, or is the newcomer, or if it or a member that promised has since rebooted. Nothing that runs can then show that the bootstrap failed.
So it does if a member has promised to more than seven lives without applying any later bootstrap.

**Tests.** `TestARecoveryThatIsCutShortInAMoveDoesNotBlockTheNext` shows the bug. `TestAPromiseIsVoidOnlyIfItsProposerProvesThatItWroteNothing` and `TestAPromiseToAnAbsentProposerMayHaveLetTheNewcomerIn` show the rule's limits; the mutant is `void-promise`.

**Cost.** A memento is 320 bytes for each log, and was 256. A member's answer has two more fields.
