# A9b: a bootstrap that is cut short in a move, beside an absent machine, stops the next (open)

**How it shows.** One machine is away and still has its vote, another is being drained, and a restart calls for a bootstrap. Some promise it, and it does not finish, because its proposer restarts or a member refuses.
The shard then waits for the absent machine, and `status` names it. Nothing is lost.

**Found by** a developer's script for [A4g](A4g-slow-move.md), by way of [A9a](A9a-bootstrap-for-a-newcomer.md), which needed no restart and is mended.

**Cause.** The best log shows that [the newcomer never voted](A9-bootstrap-in-a-move.md) only if nobody has promised a later bootstrap. That one might have given the newcomer a vote, with which it and the absent machine
went on, before its disk was emptied.

**What was considered.**

- To pass over a promise that was made only with machines that are here. But if the newcomer proposed that bootstrap, its log alone has the entry, and with an absent machine whose log is from before an earlier move it can bootstrap again.
- To have a proposer say that it has withdrawn. That is safe, but it forgets when it restarts, which is the likeliest way to get here.
- To take the newcomer's memento as proof that it has not voted since the promise. That may be right, but it is a new kind of proof, and we had no argument for it that covers replaced machines and strikes.

A wrong rule here loses writes silently, so the wait was kept.

**Test.** `TestABootstrapThatIsCutShortInAMoveDoesNotBlockTheNext` is expected to fail.
