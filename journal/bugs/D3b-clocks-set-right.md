# D3b: A reboot that sets fast clocks right loses writes

**Found by** an independent test of the fix of [D3a](D3a-one-slow-clock.md), on real processes.

**How it showed.** A region on local disks ran with its clocks 10 s fast. It was cut off and rebooted, and its clocks were set right. It acknowledged 12 writes, and a deadline that had already passed took them all at the heal.
Clocks that were 10 s slow, and stayed so, did the same.

**Cause.** A clock that was wrong before a reboot has either kept its error or been set right. `timeBy` gives the earlier of those two readings, as deadlines need. The refusal of writes used it too, and needs the later.

**Fix.** A write waits if its timestamp would be over 2 s before the latest that any clock can mean (`latestByAnyClock`). That is every wall clock in reach as it reads now, and the node's own plus the lag that its disk recorded.
So a clock that is set right after its node has started counts too. Deadlines go by the same figures as before. No message changes, so it holds at version 5.

**Cost.** A region that is cut off also refuses writes if its fast clocks have stayed fast, or its slow ones were set right. It cannot tell those runs from the ones that lost writes.

**What stayed,** until the second fix of D3a. `trust-disks` ended the refusal at the earlier reading, since the operator's clock may have gained as much as the nodes' had.

**Tests.** `sim/time_unwitnessed_corrected_test.go`, and the mutants `unwitnessed-set-right` and `unwitnessed-still-slow`.
