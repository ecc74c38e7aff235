# L2e: a write-ahead log that was emptied together with its receipt left a hole in the store

**Found by** a developer who was making or attacking a related fix.

**How it showed.** Found while looking for relatives of [L2d](L2d-manifest-and-receipt.md). A store was killed during a flush, with three logs. With the second and its receipt cut to nothing, it opened with the writes of the first and the third.

**Cause.** A log with no sound receipt was searched only for records after a bad one. Pebble takes a log that ends between two records for whole, also if a later log follows.

**Fix.** Such a log must have the header with which Pebble closes it, unless it is the newest.

**Tests.** `TestALogThatIsEmptiedWithItsReceiptLeavesNoHole`; the mutant is `emptied-without-receipt`. `TestAPowerCutWhileAStoreRecoversFromAnotherIsNotDamage` is for the fix's own danger.

**Cost.** None. What was left is [L2f](L2f-log-and-receipt-removed.md).
