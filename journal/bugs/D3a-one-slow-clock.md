# D3a: One slow clock has a rebooted region stamp its writes too early

**Found by** an independent test of the fix of [D3](D3-time-behind-by-an-outage.md), on real processes.

**How it shows.** A region on local disks is cut off, and loses power for 20 s. Another gives its carts a deadline that passes meanwhile. One of the three clocks comes back 19 s slow.
The fields that the region then adds are acknowledged, and go with that deadline at the heal.

**Cause.** The outage is counted by the [slowest clock](../unwitnessed-outage.md), so that one right clock holds back fast ones.

An outage of over an hour did the same with every clock right.

**Fix.** The region sees the same after an outage of 1 s in which two clocks have jumped ahead, so only a refusal is right in both runs. A write now waits if any clock in reach is over 2 s ahead of its timestamp,
unless the region has all that the other two have written. `status` says so, and `trust-disks` ends the wait. [The decision's page](../unwitnessed-outage.md#the-second-form) has the options. It needs no new version.

**Cost.** A region that is cut off takes no write after an outage of over ten minutes, or with one clock that is 2 s off.

**A second fix.** That left three ways to the same loss: clocks that all read earlier than the disks, one clock that is under 2 s slow, and `trust-disks` after clocks that were off [before the outage](D3b-clocks-set-right.md).
A fourth was found while mending those: a true word on right clocks left the time half a second behind, on any disks.
Now [every write waits](../unwitnessed-outage.md#the-third-form) until the time has reached the latest at which it can have arrived. That needs no new version either.
It costs a wait as long as the clocks differ, and the refusals of [R100](R100-word-brings-back-no-writes.md).

**Tests.** `TestAWriteAfterAnUnwitnessedOutageLastsIfOneClockIsRight`, `TestAWriteLastsAfterAnOutageTooLongToBelieve` and `TestFastClocksOfOneRegionEndNoLockIfTheyDifferOrClaimALongOutage`.
For the second fix they are `TestAWriteAfterAnUnwitnessedOutageLastsThoughEveryClockReadsBeforeIt`, `TestAWriteLastsAfterAnOperatorsWordThoughFastClocksWereSetRight` and `sim/time_stamp_wait_test.go`,
with the mutants that start with `stamp-`. Five older scripts wrote in a region that now refuses. Their operator now accepts the risk, and they demand all that they did.
