# L13: A false word for one region sold a hold twice in another

**Found by** the review of 0b1e928.

**How it showed.** `us` and `ap` acknowledged a compare-and-set. `ap` was cut off, `us` was restored, and an operator trusted `us` to get its carts back. The same compare-and-set then succeeded in `eu`.

**Cause.** The word covered every log on a machine, and the command did not say so.

**Fix.** It counts in strong logs only with `--risk-strong-writes`. The command lists those that wait and says what is at stake, and `status` gives the flag where it is needed.

**Tests.** `TestAFalseWordForOneRegionSellsNothingTwiceInAnother`, and `TestTheWordCountsInStrongLogsOnlyWithItsFlag` on real processes.

**Cost.** After `trust-disks` without the flag, a strong log that has five members absent or unproven goes on waiting. Scripts that relied on it must add the flag.
