# K89: A struck region brings back a strong write without the one before it (open)

**Found by** an independent check of recorded histories, on real processes. 288c6e3 does it too.

**How it shows.** `us` is cut off. A client strongly writes `paid` through `eu`, and then `shipped` through `ap`. `ap` loses its disks, and `eu` is struck
and returns. Strong reads then give `shipped` alone, a state that the key never had.

**Cause,** by reading. A purge voids only the publications in the region's own stream. `eu` also has the only copy of the end of `ap`'s, and `ap` takes that back.

**Not tried.** A struck region could void the publications in that part too, or offer none of it. The second would give up weaker writes.

**Test.** `TestAStruckRegionBringsBackNoStrongWriteWithoutTheOneBefore` is expected to fail.
