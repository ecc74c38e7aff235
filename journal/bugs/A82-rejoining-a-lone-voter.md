# A82: Machines that were only away are taken for lost disks (partly open)

**Found** on 36 machines with [in-sync sets](../in-sync-sets.md), and then shown in the simulator without them.

**How it shows.** Two machines reboot beside a lone voter. Another of their shards, which must recover then, waits for their "earlier disks" until an operator acts.

**Cause.** The lone voter commits the join by itself, and the register then names the newcomer and the vacant third as hosts. While the newcomer sets its store aside, the
lone voter loses its lead. Both disks now seem to have voted under a founding that they lack, so that log exposes them to the others on the same disks.

**Fix.** The machine in the vacant slot is not counted while the lone voter is present with proof, and is still in every quorum (`isRejoiningLoneVoter`). One disk is then left, which exposes nothing.
It is counted after all if its memento shows it to be old, or if the lone voter's log shows that it has voted in a later life.

**Why that is safe.** The rule changes no decision of this log, whose lone voter has every committed entry. It only withholds a suspicion from the machines' other logs.
That suspicion was gone anyway as soon as the lone voter had recovered the log with either machine, so no check could rest on it. The other logs' own evidence is untouched.

**Tests.** `TestMachinesThatRejoinALoneVoterAreNotTakenForSnapshotsByTheirOtherShards`, which was marked as known to fail, and `TestOnlyAMachineThatALoneVoterLeftOutIsExcusedForMissingItsRecovery`.
It also passed 200 seeds, and 200 with `--local-disks`. It costs nothing, and needs no new version.

## The same fault beside a replaced machine

**Found** by the standing check's `swap-storm`, with seed 988318 at `f38398f5`. It is not new: the script below fails at `3bdac738` with the same digests.
The scenario is unchanged, so it ends as stuck whenever its dice and timing give this order.

**How it shows.** Call a shard's machines K, S and V. V is down until its slot is vacant. An empty successor takes S's name, and recovers the log with K. Then K reboots,
the original S is put back, and V starts. Every shard waits for the earlier disks of all three, although only one disk was exchanged.

**Cause.**

1. K vouches alone for the recovery with the successor, so that recovery is unclean. Its entry in the register names every machine of the roster as a host, V among them.
2. After K's reboot, no proven disk knows of that recovery, so `withoutStaleProofs` takes V's proof away.
3. `hasLostDisk` counts the original S, which is right. It also counts V, which is in the register and has missed the recovery, although V had no vote in it. Two lost disks could be a quorum.
4. Each shard exposes S and V to its siblings, and those then name every disk in doubt, which adds K.

**Why it was not mended.** We tried not counting an overruled member whose slot is vacant in the best log. That ended the wait in one seed of two. In the other, V came to call its own disk behind, and was counted again.
The change also gives up some safety. Let K boot from a snapshot that lacks a write which never left the region, and which survives on the shelved successor. The nodes cannot tell that from the reboot above.
Today they wait, and the write returns with the successor. With the change, a read gave the earlier value.

We still count the wait as a bug. Such a snapshot is [outside the assumptions](../../docs/assumptions.md#a-snapshot-leaves-some-trace), and the same argument would make every power cut wait for an operator.

**Remedies.** In the simulator, each of three ends the wait and keeps a write that had not left the region: putting the successor back, `trust-disks`, and the strike that `status` prints.
Only the first is safe if K may be on a snapshot. The wait and `trust-disks` were also tried once on real processes, with the same result.

**Tests.** `TestAMachineWhoseSlotWasVacantIsNotTakenForALostDisk`, marked as known to fail, and `TestTheWaitForAMachineWhoseSlotWasVacantEndsWithNoLoss`.

## The same fault beside a struck machine

**Found** by the standing check's `strike-running`, with seed 727526.

**How it shows.** V is cut off and struck, and K and S recover the log without it. K and S then lose power, S comes back with an empty disk, and V returns on its own disk, without having restarted.
Every shard waits for the earlier disks of all three. The scenario's three rounds with a strike all end so. The round in which `trust-disks` is used instead recovers by itself.

**Cause,** from reading the code. V is in the register and has missed the unclean recovery, so `hasLostDisk` counts it beside S. The strike does not excuse it, because
`earlierDisksGivenUp` holds only for a strike of a running machine's earlier disks, or of a host that is powered off. K is then added as above.

We count this as a bug, and not as the intended wait. Only one disk was lost, and for that case P32, P35 and [the list of waits](../../docs/faults.md#why-a-shard-waits) promise a recovery with no operator.

**Remedies.** The strike that `status` prints names K too, but it gives up only earlier disks, so the writes that only K's present disk holds are kept. That was so in all three rounds on real processes,
and in the simulator. `trust-disks` keeps them too, which was tried only in the simulator.

**Tests.** `TestAStruckMachineThatReturnsIsNotTakenForALostDisk`, marked as known to fail, and `TestTheWaitForAStruckMachineThatReturnsEndsWithNoLoss`.
`strike-running` reports the wait as this known issue, gives the strike, and then demands every write.

## A second attempt at those two

[One rule](A82-left-out-is-not-lost.patch) ends both waits. A machine is not expected to have the latest unclean recovery if the best log shows it as vacant or struck since, and the register has it on the same host.
That also holds once it has promised the next recovery, which is what had defeated the first attempt: a promise costs it its proof. Both marked tests passed, in two seeds of two.

It was left out, because it trades the wait for writes that can go missing.

| history | today | with the patch |
| --- | --- | --- |
| As above, but K boots from a snapshot that lacks an unsent write | The shard waits, and the write returns with the successor | The region serves without the write, and refuses only its token. To put the successor back is no longer enough. The write returned once K and V were emptied as well, and the strike that `status` gave was run |
| S and the struck V go on while K is away. S is then emptied, and V boots from a snapshot from before the strike (reasoned) | V's disk is seen to be old | It is not, although the manual says that a disk from before the last recovery is noticed |

The second could be closed by asking V for proof. The first cannot, since the nodes see exactly what they see when K has only rebooted. `TestTheWaitForAMachineWhoseSlotWasVacantEndsWithNoLoss` fails on it.
So one of the two tests has to give way. That snapshot is outside the assumptions, and a region with no earlier unclean recovery already goes on in the same case, which argues for the patch.
We kept the wait, since `trust-disks` ends it with no loss, and an operator who runs that has been asked whether a disk was restored.
