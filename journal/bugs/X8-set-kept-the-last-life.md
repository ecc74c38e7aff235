# X8: A SET after the DEL of a TTL kept the last life's increments

**Found by** an independent test of expiry, before version 6 was released.

**How it showed.** `ap` added 1000 to a count with a TTL, while `us` ran `DEL` and `SET 5`. The count was 1005 for good.

**Cause.** A `SET`'s lease began at the last deadline that its log had seen come. Unlike an `EXPIRE`'s, it took no notice of a `DEL`, and neither did the judge.

**Fix.** The `SET`'s ruling names the last `DEL` of a TTL that it had seen. The key's own record of such `DEL`s would not do, since it gains those that the `SET` had not seen.

**Cost.** A ruling is one byte longer, or about five after such a `DEL`.

**Tests.** `TestASetAfterTheDeletionOfATTLIsNotForTheLastLife`, and the random histories.
