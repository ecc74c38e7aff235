# L8c: A snapshot's strays passed for others that had been claimed since

**Found by** a developer who was making or attacking a related fix.

**How it showed.** Found by reading the fix of [L8a](L8a-rows-given-up.md), and shown by a script. `ap`'s snapshot had claimed a write that was then given up. On its new disks `ap` gave up a merge, and so claimed a stray again.
When the snapshot came back, `ap` alone showed the write, for good.

**Cause.** Strays are compared by their count, and both histories had counted one.

**Fix.** If a region has recovered on other disks, and both histories have strays of one origin that do not end with the same claim, the old disks are refilled by a copy afresh.

**Test.** `TestASnapshotsStraysAreNotTakenForThoseClaimedSince`.

**Cost.** Such disks add nothing, also where their strays were harmless. If they cannot start afresh they wait, as in [A6a](A6a-half-given-up.md).

**What was left.** The counts could still be mistaken if the other disks claimed strays, had them copied, and were lost before they had ever resumed. That is [K20](K20-one-claim-for-another.md).
