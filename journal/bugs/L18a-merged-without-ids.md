# L18a: A merge that is given up leaves writes without their ids

**Found by** a developer who was making or attacking a related fix.

**How it showed.** A region that cannot copy a table afresh merges its rows, and keeps those that it has if the source is lost. The ids were to come after them.
When both other regions lost their disks just then, those rows were the only copy, and a repeat took effect again.

**Cause.** Ids after the rows can be missed, and ids before them would answer for writes that never came. A key's ids cannot go in one page with its row, since a hot key has millions.

**Fix.** They go both before and after. A merge first takes all the ids as **doubtful**, with no reply. The end of the copy confirms them, as does the stream.
A doubtful id is copied with its table like any other. A repeat that finds one is not applied, and gets `UNKNOWN`. Other ids are served as ever, so only repeats of the very writes in question are refused.

**Tests.** `TestAMergeThatIsGivenUpLeavesNoWriteWithoutItsID`, which now takes the ids first as a leader does, and `TestARepeatFindsAWriteThatCameInAMergeThatWasGivenUp` on a cluster.
The mutants are `receipt-before-merge` and `receipt-in-doubt`.

**Cost.** A merge, during which its shard does not serve, fetches the ids twice, and until [A56](A56-ids-copied-from-the-first.md) once more each time that it was interrupted. The regional log has a new command.
After such a loss a repeat stays `UNKNOWN` for as long as its id lasts, whether or not its write survived.
