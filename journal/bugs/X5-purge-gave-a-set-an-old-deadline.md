# X5: A struck region's old EXPIRE destroyed a SET that was made after the strike

**Found by** an independent test of the core.

**How it showed.** `ap` had an unsent `EXPIRE`, and was struck. `us` then made a strong `SET` of that key. When `ap` returned and was purged, the key was gone, or had the old TTL.
An unsent `PERSIST` or `INCR` took the TTL off a later lock in the same way.

**Cause.** A purge makes a lease again from those that its write had seen. It left out the others, but not a `SET`'s, which is stored with the value. So the old write replaced that.
It also took every strong write with an earlier stamp for one that the write had seen.

**Fix** (version 6, since a purge is part of a log's entries). The value, its deadline and the rulings are left out too, unless the write followed them. A strong write counts as seen only if the
region's old table has had it, or a later one.

**Cost.** A purge reads the old table's copy of each key that has leases.

**Test.** `TestAPurgeGivesNoOldLifetimeToALaterSet`.
