# K22: a hidden suspension made a fresh read stale

**Found by** reading, and shown in the simulator. A node was suspended for 10 s with its monotonic clock, and then answered `FRESH 2000` from the proof that it had before.

**Cause.** A proof's age was measured only on the monotonic clock.

**Fix.** A proof must be young enough by the wall clock too, unless it was asked for after the read arrived. That also covers a monotonic clock that
runs slow beside a right wall clock. A wrong wall clock cannot make a read staler, since both must agree.

**What cannot be mended.** If the hypervisor hides the time from both clocks, nothing on the machine has changed. Only a trip to the other regions
for every read could tell, which is what `FRESH 0` does.

**Cost.** One comparison in a fresh read. After a wall clock steps forward by more than a read's bound, that read waits for a new proof, and in a cut gets `BEHIND`.

**Test.** `TestASuspensionThatOnlyTheWallClockCountsAgesAProof`.
