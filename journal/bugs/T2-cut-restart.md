# T2: `verify --scenario all` failed, and no document said so

**Found by** the review of 0b1e928.

**How it showed.** `tidemark verify --scenario cut-restart` ended with "ap failed 7 of 7 CAUSAL requests after restart ap". CI did not run that scenario.

**Cause.** The scenario rebooted a cut-off region and demanded service. Since 4dd9969 such a region refuses, on purpose: its disks cannot show
that they have not gone back, and to serve from a rolled-back disk gives stale reads (`TestRegionRolledBackInACutServesNothing`). The scenario was left as it was.

**Fix.** The scenario now demands three things in one cut, under load:

1. After every process of the region restarts, it serves, within the 6 s that were allowed before.
2. After every machine reboots, it answers nothing at any level. The record marks those nodes `Unproven`, and one answer breaks "the minority refuses".
3. After `trust-disks` it serves, within the same 6 s. No write may be lost at any step.

**Test.** CI now runs it, in `TestPromisesHoldUnderFaults`. `TestUnprovenDisksMustAnswerNothing` shows that the second demand can fail.
All 19 scenarios passed, in two runs of 949,000 operations together.

**Cost.** About 30 s of CI. The old demand, service after a reboot in a cut with no operator, is not met; consistency.md states that wait.
