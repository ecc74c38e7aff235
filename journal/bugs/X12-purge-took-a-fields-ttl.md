# X12: A purge took the TTL off a field, though that TTL was not lost

**Found by** an independent test of expiry. An independent record of requests later found that it took even less: no strong write before the strike, and no renewal.

**How it showed.** A struck region had an unsent `HSET` to a hash with a TTL, which the others deleted and filled again. After the region had returned and been purged, the field had no TTL.

**Cause.** A purge took every lease that no longer stood for a lost one, and made the addition's again from a key that had none.

**Fix** (version 6, since a purge is part of a log's entries). An addition keeps its deadline if the choice that it repeated is later than every strong lease that its region had, or if the others' copy names that choice as replaced.

**What that left.** A copy names only each log's last replaced lease, which even a plain addition moves on. So most choices still looked like lost ones.

**Second fix.** A lost deadline can have come only in a publication that this same purge has made void. The purge notes the stamp of the first such deadline, and an addition keeps any that was chosen before it. If no deadline was lost, every addition keeps its own.

**What stays.** The note is one stamp for the shard. A TTL that was chosen after another key's lost one, and that the other regions have since replaced twice, is still taken for lost.

**Tests.** `TestAPurgeLeavesAFieldTheTTLThatWasNotLost`, `TestAPurgeLeavesAFieldTheStrongTTLThatWasNotLost` and `TestAPurgeLeavesAFieldAStrongTTLThatWasRenewedSince`.
