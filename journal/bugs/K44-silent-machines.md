# K44: A strong log that may have lost writes waits for every silent machine (open)

**Found by** an independent review of [tests that had been eased](K73-eased-tests-restored.md). The scripts are in `sim/absent_test.go`.

Each asks for service in a harmless history. In each, the machines that run have the same disks, and hear the same, in a history where that service is a wrong answer.

| the script | the other history | what ends the wait |
| --- | --- | --- |
| All lose power, and a machine that holds none of the shard stays off | The shard had moved to that machine and taken a write, and the rest are on snapshots from before. `TestSnapshotsFromBeforeAMoveWaitForTheSilentSuccessor` plays it | starting it, a strike, or `trust-disks` |
| A region is cut off before it has given its account, for longer than ids last | It has the only copy of `INCR n`. A later `SET n 5` then reads 6, with no id involved ([L34](L34-lost-write-out-of-order.md)) | the heal, a strike, or `trust-disks` |
| The same, and a later reboot is trusted | The same. The word is true of the second reboot alone | the heal or a strike |
| `ap` is struck, and two of `us`'s disks are empty | `ap` has the only copy of `us`'s last weaker writes. If `us` closed its stream over them, `ap` would show them for good and nobody else would, since a region with proven disks does not compare on its return | starting `ap` on any disks |

| option | verdict |
| --- | --- |
| Write a silent region off after some time | That is a strike which nobody gave, and it destroys acknowledged strong writes |
| Let a strike stand for an empty answer, as [a purge](A48-two-regions-struck.md) does without one | A purge has the silent region's own account of what it holds. Here there is none. The struck region would have to rewind while it serves, which nothing can yet do. This is the one row that a fix could end |

A struck region that still runs adds a second obstacle to that row. It may have closed times of `us`'s stream that nobody else has heard of, and `us` could stamp new writes within them. It would then answer their tokens without them.

## An attempt at the last row

A region whose machines were all struck counted as heard in `Poll.Isolated`, and as answered in `reconciled`, `heldAbroad` and `vouches`.
`TestAStrongReadIsServedWithoutARegionThatIsStruck` then passed, and so did [A48](A48-two-regions-struck.md)'s test.

But it gave a wrong answer. `ONCE id INCR n` at `us` had reached only `ap`. `us` was emptied, `ap` was stopped and struck, and the client repeated the write.
`ap` returned with its proofs, and the count settled on 2. `TestAWriteThatOnlyAStruckRegionHasOfAnEmptiedOneCountsOnce` keeps that history. The change was left out.

To allow it only after `--powered-off` would have `ap` return in doubt, and so compare. That was not built: `trust-disks` would skip the comparison, and is the advice for a struck region that returns while another is away.
A fix needs a record in the other two regions, like a write-off, that makes the struck one reconcile whatever its disks, and a lease for the times that it has closed.

## What `status` said

An independent test of the operator's tools followed its advice, and stayed blocked in two cases.

| case | it said | it now says |
| --- | --- | --- |
| One region is empty, and a second is struck | A struck region is not waited for | That holds only if both others serve. Otherwise start the lost one on empty disks |
| Two regions are struck | Strike them | No strike helps until most of the members run. `strike` says so too |

**Tests.** `TestEmptyMachinesInAStruckRegionEndTheWaitOfOneThatWasEmptied`, `TestStatusSaysThatStrikingTwoRegionsEndsNothing` and `TestStatusAdvisesNoSecondStrikeWhereTooFewMembersRun`.

## It refuses every level

An independent review of the known issues found that the entry understated this. A regional log with no proven disk recovers only through its register, which is in the strong log. So while the strong logs wait,
the regions that lost power serve nothing at any level. The entry now says so, and `TestRegionsThatLostPowerServeWeakerRequestsWithoutAMachineThatHoldsNoneOfTheShard` is marked with it.

To recover without the register is no cure. The region's disks may be snapshots from before an unclean recovery that only the register knows of, and they would then fork its history. That is the wait of a region that loses power in a cut (W9), for the same reason.
