# L1: A log that had been left behind outranked the present one

**Found by** the review of 0b1e928.

**How it showed.** Two machines bootstrapped in a cut with clocks an hour fast. One lost its disk and the other was struck. The region recovered, took writes and lost power,
and all three started. The struck machine's log won, and writes that were on two sound disks were erased. An old snapshot did the same.

**Cause.** A bootstrap that could not hear every disk took its term from the wall clock, so only clocks ranked it against a history that it had not heard of.

**Fix.** No term comes from a clock. A bootstrap in doubt is a *founding*, and starts a new generation in the high bits of the term. A regional log's founding is first entered, by
compare-and-set, in a register that the strong log keeps, and its generation is above all that are there. Raft's own order is then right everywhere.
A strong log has nobody to keep its register, so every log also lists the foundings that it comes after. If the best log does not list another's, the group waits, keeps both, and `status` names them.

| option | verdict |
| --- | --- |
| The term from the hybrid clock | Tried. The fast term never leaves the cut, and the writes were still lost |
| Lists of forebears alone | After a total loss the new history has heard of nothing, so an old snapshot would stop a shard with two good disks |
| Choose by lists, against the order of terms | A founding that reached one disk outranks the log that went on without it |
| A register, with lists only as a veto (built) | Lists can only add a wait, so Raft's and Paxos's arguments stand |

**Tests.** `TestAStruckMachinesLogLosesWhateverItsTerm`, `TestASnapshotFromBeforeATotalLossLosesWhateverItsTerm`, `TestDisksOfTwoHistoriesWaitForAnOperator` and `TestASnapshotWithFastClocksDoesNotOutrankTwoGoodDisks`.
[L1a](L1a-streams-given-up.md) is the same fault in the streams.

**Cost.** A region's recovery, and a cluster's first start, take one more commit of the strong log, and its regional logs now wait for that log to have a leader. A header grows by 8 bytes for each of
the last 64 foundings, and a disk from before those makes a group in doubt wait. The formats of logs, checkpoints and frames changed.
