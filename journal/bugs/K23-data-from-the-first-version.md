# K23: Data from 8e9f96d may keep a wrong count (open), or lose an `HDEL` (it does not)

**Found by** reading three earlier pages of this journal. Each gave one suspicion.

| suspicion | outcome |
| --- | --- |
| The counts of elements that [L32](L32-borrowed-names.md) garbled stay on disk | No release wrote any. That fix, e8194e6, is an ancestor of 8e9f96d, the first release whose folders still open |
| A purge takes [one kind of `HDEL`](../versions.md) for a publication, and drops it | It drops no removal of a field. See below |
| A count that [L35](L35-spent-tally-in-a-copy.md) made wrong stays so | Reproduced in the state machine: one region reads -4 and another 1, also after the upgrade |

**The `HDEL`.** At 8e9f96d, `deleteFields` puts the write's own stamp on every live field that it names, however full the hash is, and such a record is never taken for a publication.
The one that is misjudged found no field, and answered 0. Its only effect was to discard a value of another type that the hash hid, which was itself [a bug](F13-hidden-type-destroyed.md).
Without it that value shows again once the hash is emptied, as the manual says that it should.

**Why the count cannot be mended.** The region that reads -4 has a tally with a total of 2 and a reset of 6. `INCRBY 6`, `DEL` and `DECRBY 4` leave the same cell, and there -4 is right.
The writer's region has the same total and an older reset, as a region has that lags behind a `DEL`. So an upgrade that changed either would spoil a sound count.
Nor can version 2 take the new rule, since its logs must replay to the same rows. From version 3 no such count is made.

**Test.** `TestAnUpgradeMendsACountThatAnEarlierVersionsCopyMadeWrong`, which is expected to fail.
