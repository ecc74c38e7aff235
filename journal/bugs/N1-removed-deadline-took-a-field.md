# N1: A deadline that a DEL had removed in time took a field

**Found by** the judge of `test/expiry`, which was then written to excuse it. A review of the known bugs showed it on real processes, and an independent test of expiry showed it with no fault.

**How it showed.** A field with no TTL vanished at a deadline that its writer had never seen, and that a `DEL` had removed long before. In one form a third region, which had missed the `DEL`,
filled the key again. In the other, the field's own region added a second field between the `EXPIRE` and the `DEL`.

**Cause.** The third region stored the deadline as one that had come, which nothing could undo. The second field's lease reached back over the first, and gave it the deadline that it repeated.

**Fix** (version 6). No log has the last word on a deadline, and an addition takes no time from its log's earlier writes. [Rulings](../rulings.md) has the design, what failed, and the cost.

**Tests.** Three of `TestStories`, one of which had demanded the loss, and `TestRandomHistoriesKeepEveryPromise`, whose judge no longer excuses it.
