# A200: A large collection could not be read whole with a small cache

**Found by** trying a fault that users of other stores have reported.

**How it showed.** With `cache_mib = 128`, one `HGETALL` of a 12 MB hash on an idle cluster got `OVERLOADED` at every try, unless it was strong.

**Cause.** A read of a large collection is first tried without the disk, and pays its [ration](../rations.md) for that try. Making room for a reply of
12 MB cost more than a user's credit. The cache had no room to fetch the rows into, so the core had to read them, and that path asked the ration again.
The read waited for its own debt, started over, and paid again, until its time was up.

**Fix.** A read asks once, before it spends anything. To charge less for the try would only have moved the size at which this happens.

The other two places where a call asks twice were read for the same fault. A load from the disk is charged after the call has been let in. A strong read asks
again only for what its key has gained since, and has paid for that at its next attempt.

**Test.** `TestTheLargestCollectionsCanBeReadWholeWithASmallCache` failed before the fix.
