# A7a: An unswept key was refused through a cut (partly open)

**Found by** a developer who was making or attacking a related fix.

**How it showed.** A region was cut off just after [a recovery](A7-refusals-after-a-recovery.md), and its processes then restarted. Every key that lacked a strong write refused tokens until the heal, and so did scans.

**Cause.** A replica published only once it had caught up with the strong log, since a bootstrap's proposer applies, and may checkpoint, entries that can yet be dropped. In a cut it could never catch up.

**Fix.** A checkpoint says whether its member knew it to be committed. A replica whose disk is proven, and that has applied nothing since, is then where one that stayed up would be.
If that state has every fence, gaps are swept from it. A client's strong request still needs a member that has caught up.

**Tests.** `TestAnUnsweptKeyIsServedThroughACutAndARestart` and `TestASweepEndsThroughACutAndARestart`.

**Cost.** One byte in each checkpoint's mark, which snapshots carry too.

**What must wait.** A key whose agreed state depends on writes beyond the cut. Take two histories that end in the same strong write from `ap`, whose past `us` lacks:

1. Before it a client of `us` made a strong write to the key, and the publication was destroyed with the disks.
2. There was no such write.

The client then writes its cart, so its token is the same in both. So is the table of `us`, and so is the agreed cell, which keeps only its latest value.
The table's answer is stale in the first history. The agreed one shows a write without its past, and its token would be `BEHIND` on every key. That leaves refusing this one key.
The argument holds for what is stored: a strong log that kept every version could answer with the earlier write.
`TestAKeyWhoseStrongWriteDependsOnWritesBeyondACutIsServedAfterARecovery` shows the refusal, and is expected to fail.

**A leader that had rebooted.** If a machine rebooted in such a cut, the lead went back to it by preference, and then every key of the shard refused tokens until the heal.
Its agreed state is on an unproven disk, so it cannot say whether a key lacks a strong write, and followers leave such requests to the leader.
While a gap is open and the strong log has no leader, the lead now stays where it is, and an unproven leader passes it to the next in the roster (`consensus/step_aside.go`).
To tell each other who is proven would have taken a new field. Instead each passes it on at most once in 30 s, so that it rests on a proven member if there is one.
Only the choice among Raft's handovers has changed. Meanwhile a leader that turns unwell hands over a second later, as any does that is occupied. If all that run have rebooted, the wait stays, and `trust-disks` ends it.
The tests are `TestAMachineThatRebootsInACutDoesNotLeadAShardThatHasAGap` and `TestMachinesThatHaveAllRebootedInACutSeldomPassTheLeadRound`.

**Run again with the first fix,** on real processes: `cut-after-recovery` passed once.
