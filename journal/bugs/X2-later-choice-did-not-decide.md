# X2: The later of two concurrent TTLs did not always decide

**Found by** an independent test of expiry.

**How it showed.** With no fault, `ap` gave a new hash 8 s, and `us` then gave it an hour. The field of `ap` went after 8 s, but only if the key had had a TTL in an earlier life.
And a `PERSIST` that had not yet heard of a key's first TTL left it to expire.

**Cause.** A choice covered other logs' writes only from when its own log's life of the key began, unless the key had no tombstone. A `PERSIST` that found no TTL wrote nothing.

**Fix** (version 6). Every choice covers all since the last deadline, or `DEL` of one, that its log has seen, a `SET`'s too, and every `PERSIST` of a key that exists is one. [Rulings](../rulings.md) has the rest, and the cost.

**Tests.** Three of `TestStories`, `TestRandomHistoriesKeepEveryPromise` and `TestNoAnswerDependsOnWhetherTombstonesHaveBeenDropped`.
