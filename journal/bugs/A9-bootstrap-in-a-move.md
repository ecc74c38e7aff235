# A9: A bootstrap in a move counted the empty newcomer

**Found by** the review of 0b1e928.

**How it showed.** During a move, a restart beside a dead machine blocked the shard, and `trust-disks` could not help. That included every shard of a machine that had been dead for `dead_after`.
Two machines that returned after their burial gave their votes to their empty heirs.

**Cause.** A newcomer that had never voted counted as one more doubtful member, and votes went to seats rather than to those with logs.

**Fix.** A proven or trusted quorum of the best log's voters shows that a newcomer never voted, since any new vote needed one of them. A leaver keeps a vote that would go to an absent or empty machine.

**Tests.** `TestARestartBesideADeadMachineDoesNotBlockDuringAMove`, `TestMachinesThatReturnAfterTheirBurialServeAtOnce`, `TestAStrikeUnblocksAGroupWhoseSecondMemberIsLeaving`
and `TestTheWordStillWorksOnceTheAbsentMachineCountsAsDead`. It costs nothing.
