# X12: A purge took the TTL off a field, though that TTL was not lost

**Found by** an independent test of expiry. One case is still open.

**How it showed.** A struck region had an unsent `HSET` to a hash with a TTL, which the others deleted and filled again. After the region had returned and been purged, the field had no TTL.

**Cause.** A purge took every lease that no longer stood for a lost one, and made the addition's again from a key that had none.

**Fix** (version 6, since a purge is part of a log's entries). An addition keeps its deadline if the choice that it repeated is later than every strong lease that its region had, or if the others' copy names that choice as replaced.

**What stays.** A copy names only each log's last replaced lease. So a strong choice that has been replaced twice still looks like a lost one, and so does a weaker one that a strong lease followed.
To keep the deadline there could destroy a field by a TTL that was given up. An exact answer takes the stamps of the lost writes, which this step of a purge is not given.

**Tests.** `TestAPurgeLeavesAFieldTheTTLThatWasNotLost` and `TestAPurgeLeavesAFieldTheStrongTTLThatWasNotLost`. `TestAPurgeLeavesAFieldAStrongTTLThatWasRenewedSince` is expected to fail.
