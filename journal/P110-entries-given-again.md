# P110: `XFOLLOW` gives entries again after a loss (open)

**Found by** an independent reading of the promises against their history. The promise had gained a sentence that allowed it.

**How it shows.** A follower reads an entry that is then lost with its region's disks. Its next call gives the whole stream again.

**Cause.** That is the price of [F8](F8-follower-skipped-entries.md). Nothing says whether the lost writes had a removal, and so whether an entry now lies behind the cursor.
A cursor of 64 characters cannot list what it has given.

**What was tried.** To go on from the old place, as before F8, skips entries, which is worse. F8 has the other options.

**One loss can cause many repeats.** A follower that goes to and fro between a struck region that still serves and the others starts again at each return.
An oracle that excused one repeat for each step of a recovery showed that, in 1 of 40 seeds with only the faults that lose writes. So the seeds' oracle does not count repeats.

**Test.** `TestAFollowerGetsNoEntryTwiceAfterALoss` is marked as a known bug.
