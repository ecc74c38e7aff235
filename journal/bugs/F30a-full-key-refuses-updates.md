# F30a: A key past its limit refused writes that did not grow it

**Found by** an independent test of the collections.

**How it showed.** Two regions each added a member to a sorted set that had room for one. `ZINCRBY` of any member then got `ERR`.

**Cause.** The new size was compared with the limit, and not with the old size.

**Fix** (version 4). A write may leave a key as far past 65,536 elements or 16 MiB as it found it. The limit of 20 MiB with tombstones
stays absolute: otherwise four logs could each replace all of a large key, and their merge would pass what a record can carry.

**Test.** `TestAKeyThatRegionsHaveFilledPastItsLimitRefusesOnlyToGrow`.
