# D3: Local disks served with a time that was behind by the outage

**Found by** an independent test of recovery, which gave each machine a new boot id.

**How it showed.** After a power cut, with one machine absent or with the region cut off:

- A field that was added to an expired cart was acknowledged, and went with the old deadline once the time was known. `INCR` went on from an expired count.
- Reads of expired keys were refused, and locks were late, for as long as the outage had been.
- If the clocks came back a minute slow, a lock of 20 s got a second holder within a second.

**Cause.** A rebooted node kept its disk's time until it had a witness of the outage. Nothing else was needed while every log waited for the same machines, and local disks ended that wait.
`tidemark fault crash` kept the boot id, so each node's uptime was a witness, and no test on processes could see it.

**Fix.** Such a node counts the outage by the slowest wall clock in reach. [The decision's page](../unwitnessed-outage.md) has the rule, the options and the costs, one of which is a new way for wrong clocks to end a lifetime early.
`status` says when the time is still in doubt. `fault crash` now gives the node a new boot and uptime.

**Tests.** `sim/time_unwitnessed_test.go`, and the mutants that start with `unwitnessed-`.

**A gap in the fix.** Only a machine whose own disk was local counted the outage. A second independent test left one of three undeclared, and the shards which that one led still lost their writes.
Now every machine that serves counts it (`TestAMachineBesideLocalDisksCountsTheOutageToo`). The same test found [D3a](D3a-one-slow-clock.md).
