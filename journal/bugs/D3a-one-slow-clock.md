# D3a: One slow clock has a rebooted region stamp its writes too early

**Open in part. Found by** an independent test of the fix of [D3](D3-time-behind-by-an-outage.md), on real processes.

**How it shows.** A region on local disks is cut off, and loses power for 20 s. Another gives its carts a deadline that passes meanwhile. One of the three clocks comes back 19 s slow.
The fields that the region then adds are acknowledged, and go with that deadline at the heal.

**Cause.** The outage is counted by the [slowest clock](../unwitnessed-outage.md), so that one right clock holds back fast ones.

An outage of over an hour did the same with every clock right.

**Fix.** The region sees the same after an outage of 1 s in which two clocks have jumped ahead, so only a refusal is right in both runs. A write now waits if any clock in reach is over 2 s ahead of its timestamp,
unless the region has all that the other two have written. `status` says so, and `trust-disks` ends the wait. [The decision's page](../unwitnessed-outage.md#the-second-form) has the options. It needs no new version.

**Cost.** A region that is cut off takes no write after an outage of over ten minutes, or with one clock that is 2 s off.

**What stays.** If every clock reads earlier than the disks, the region knows nothing of its outage, and serves with early timestamps.
One clock that is under 2 s slow makes them early by that much. So does `trust-disks`, by what the clocks were off [before the outage](D3b-clocks-set-right.md).

**Tests.** `TestAWriteAfterAnUnwitnessedOutageLastsIfOneClockIsRight`, `TestAWriteLastsAfterAnOutageTooLongToBelieve` and `TestFastClocksOfOneRegionEndNoLockIfTheyDifferOrClaimALongOutage`.
`TestAWriteAfterAnUnwitnessedOutageLastsThoughEveryClockReadsBeforeIt` is expected to fail.
