# C7: fields in descending order hung every replica

**Found by** the review of 0b1e928.

**How it showed.** Four `HDEL`s of 65,000 missing fields, and some small ones, stalled all three regions for up to 51 s.

**Cause.** Each new element moved all the later ones in one sorted slice. Tombstones did not count as elements, so that could hold a million.

**Fix.** Up to 1,024 new elements wait apart, and are merged in one pass. A key takes no new elements past 131,072, tombstones included: `HDEL` then leaves
none for a missing field. A deletion's tombstones are collected 1,024 at a time.

**Tests.** `TestTheOrderOfFieldsDoesNotDecideWhatTheyCost`, and `TestDeletingMissingFieldsLeavesOnlySoManyTombstones`, which was seen to fail without the limit.
On a real secure cluster, another user's longest wait was 0.3 s.

**Cost.** A cart that turns over more than 65,536 fields before their tombstones can be collected, as in a cut, may refuse to grow sooner than it did.
