# R100: `trust-disks` does not bring back writes after the clocks were off

**Open. Found by** the developer of the second fix of [D3a](D3a-one-slow-clock.md), whose price it is.

**How it shows.** The cluster's clocks are corrected by 10 s. Before its time has caught up, a region is cut off and reboots. A true `trust-disks` brings back its reads, but its writes get `NOQUORUM` until the heal.

**Cause.** The region sees the same if the step had made the clocks fast, the outage was 10 s longer, and the reboot has set them right. The operator's clock agrees with the region's in both runs.
The later reading ends every lifetime 10 s early in the first run. The earlier one stamps writes 10 s early in the second, and loses some. Only a refusal is right in both.

**Why it is open.** It breaks P37, and no rule can keep both halves of that promise here. `--accept-loss` lets the operator choose service. [The decision's page](../unwitnessed-outage.md#the-third-form) has what else was weighed.

**Test.** `TestATrueWordBringsBackWritesThoughTheClocksHadBeenCorrected`, which is expected to fail. `TestAWordLetsNoWriteBeStampedEarlyAfterAllClocksWereOff` is the second run.
