# L14: a cluster could be founded with too few copies

**Found by** the review of 0b1e928.

**How it showed.** With three machines in `us` and one each in `eu` and `ap`, `status` said `Healthy`, and `us` acknowledged strong writes with both others dead.
The regions of one machine acknowledged weaker writes from one disk.

**Cause.** Founding asked only for one node in each region, and quorums count members, not regions.

**Fix.** `init` refuses regions that would keep unequal numbers of copies. It refuses one machine in each unless given `--trial`; `tidemark dev --nodes 1` is a trial by its nature.
`status` warns of a trial for as long as the cluster lives, and of two copies, which are safe but survive no failure. Nothing else needed a check:
no drain, removal, addition or death changes the number of copies, and striking two machines of three does not let the last one acknowledge alone.

**Tests.** `TestOnlyATrialAcknowledgesFromOneDiskAndNoClusterFromOneRegion`, with the mutants `equal-copies` and `two-disks`, and `TestAClusterIsFoundedOnceWithEveryNodePresent` for the warning.
`TestNoChangeAltersTheNumberOfCopies` and `TestTheLastMachineOfARegionAcknowledgesNothingAlone` keep what was already so.

**Cost.** A new flag, and `copies` in a node's report. The tests of `tidemark node` that use three machines now give `--trial`.
