# D3a: One slow clock has a rebooted region stamp its writes too early

**Open. Found by** an independent test of the fix of [D3](D3-time-behind-by-an-outage.md), on real processes.

**How it shows.** A region on local disks is cut off, and loses power for 20 s. Another gives its carts a deadline that passes meanwhile. One of the three clocks comes back 19 s slow.
The fields that the region then adds are acknowledged, and go with that deadline at the heal.

**Cause.** The outage is counted by the [slowest clock](../unwitnessed-outage.md), so that one right clock holds back fast ones.

**Why it is open.** The region sees the same after an outage of 1 s in which two clocks have jumped ahead. Each option was weighed on paper, and none was built.

| option | what it costs |
| --- | --- |
| Go by most of the clocks | Two fast clocks then end locks early in every region, which `TestOneRightClockHoldsBackFastOnesAfterAnUnwitnessedOutage` forbids. |
| Refuse writes while the clocks disagree | It is right in both runs. But clocks often differ by a second after a reboot, and the region would then take no write until the heal. |

**Test.** `TestAWriteAfterAnUnwitnessedOutageLastsThoughOneClockIsSlow`, which is expected to fail.
