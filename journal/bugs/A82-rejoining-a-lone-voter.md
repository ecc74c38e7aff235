# A82: Machines that rejoin a lone voter are taken for snapshots (open)

**Found** on 36 machines with [in-sync sets](../in-sync-sets.md), and then shown in the simulator without them.

**How it shows.** Two machines reboot beside a lone voter. Another of their shards, which must recover then, waits for their "earlier disks" until an operator acts.

**Cause.** The lone voter commits the join by itself, and the register then names the newcomer and the vacant third as hosts. While the newcomer sets its store aside, the
lone voter loses its lead. Both disks now seem to have voted under a founding that they lack, so that log exposes them to the others on the same disks.

**What was mended.** A member whose log has an in-sync set is not exposed while the lone voter is present with proof and still in every quorum (`isRejoiningLoneVoter`).
We expect the same rule to serve beside a vacant slot. It was left out there because it changes the recovery of every cluster, and had no independent test.

**Test.** `TestMachinesThatRejoinALoneVoterAreNotTakenForSnapshotsByTheirOtherShards`, marked as known to fail.
