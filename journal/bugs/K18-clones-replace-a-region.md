# K18: Clones replace a region's hosts unasked

**Mended for tokens** by [R2](R2-token-of-a-lost-write.md). The argument below holds only for a request that has none.

**Narrowed by** [the rule that only an operator gives up a disk](../lost-disks.md), which is the first option below. Clones on empty disks now wait for an operator.
It was first recorded as ended, but [a reading of the changed tests](T6-changed-tests.md) played the old scene again. Clones on copies of the disks still pass for a power cut,
and the wrong answer also follows once the operator has given the order. That is now [an assumption](../../docs/assumptions.md#no-two-computers-have-the-same-host-identity).
The argument below holds for it, with a power cut as the first run. The rest of this page is how things stood before.

**Found by** reasoning, in [L3a](L3a-old-machines-in-a-cut.md), and shown by an independent test of recoveries, on real processes.

**How it shows.** Empty hosts with the old ones' identities recover a region, and take a write. The old hosts, never rebooted, are put back while both other regions are down. They answer that write's token with the old value.

**Why it is not mended.** L3a shows that the old hosts cannot tell this from a restart in a cut, so the successors must wait. But they, and the other regions, see the same identities under new kernels, with no mementos.
That is just what they see when the old hosts have rebooted and lost their disks, and the region must then recover by itself. These options were weighed, and none was built.

| option | verdict |
| --- | --- |
| Wait for an operator when most of a shard's machines are both rebooted and empty | A region that loses its disks would no longer recover by itself. Clones with copies of the disks would still pass, for a power cut |
| Add the hardware to the identity | The default has the DMI UUID already. The case takes an equal `TIDEMARK_HOST_ID`, or a hypervisor that copies the UUID |
| Have a restarted region refuse, in a cut, a token that is later than its own last write | One shard's leader cannot know every other shard's, and any new write there overtakes the token |

**No fix keeps the other promises.** Take three runs.

1. The hosts reboot on empty disks. They must recover unasked (P35), and then take a write.
2. The hosts' processes stop, and start again in a cut. They must serve (P10).
3. The processes stop, clones do as in the first run, and the processes start again as in the second.

Until the old hosts return, nobody can tell the third run from the first, so the write is acknowledged. From then on the old hosts cannot tell it from the second, so they answer a bare read, which has no token, with the old value.
A token could expose them only by naming every shard's epoch, and it must stay small. What tells the runs apart is the host's identity, which is why each must have its own.

**Tests.** `TestHostsThatClonesHaveReplacedAnswerNoLaterToken` passes. `TestHostsThatReturnAfterTheirClonesHaveServedAnswerNoLaterToken` is expected to fail.
