# L11: Striking two machines that were only cut off made two groups

**Found by** the review of 0b1e928.

**How it showed.** Two of a shard's machines lost their uplink, their places went to empty machines, and an operator struck both. Both halves acknowledged writes, and at the heal the pair erased its copy.

**Cause.** A strike was taken to mean that a machine had stopped, which an operator cannot tell from its silence. Empty newcomers then made a majority.

**Fix.** Struck machines that could be a quorum hold the group up until the operator adds `--powered-off`. In case that word is false there are two fences: a machine that for five seconds hears neither another
region nor most of its own takes no part in Raft, and a member that learns from the strong log of a later founding gives up its ID. A machine that was struck copies its stores to `struck-N` before it takes
another log, or a map that would have it erase one.

**Tests.** `TestAPairThatWasStruckWhileCutOffLosesNoWrite`, `TestAPairThatIsCastAwayStops`, `TestAStruckCopyIsSetAsideBeforeItIsGivenUp` and `TestAStrikeDoesNotSayThatAMachineHasStopped`.
The first once expected service after two plain strikes, which is the fault itself.

**Cost.** A flag. A region that is cut off and has lost half of its machines refuses, even for a shard that has two left. The map has one more field for each node.
