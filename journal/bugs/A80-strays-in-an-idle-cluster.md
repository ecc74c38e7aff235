# A80: An idle cluster never copied strays

**Found by** the simulator's `TestALineageShowsWritesThatOnlyARepairCanBring`, when other changes shifted its timing.

**How it showed.** After a false `trust-disks`, only `eu` had a write of `us`'s. The other two went without it until the next request, against P12.

**Cause.** A region copies strays only once its own copy of their stream has closed past the time at which they were found. The origin's
stream had closed 4 ms short of that, and an idle cluster commits nothing.

**Fix.** A region that lacks strays asks for that stream to close.

**Test.** That script, whose first seed fails without the fix.
