# C7a: a wide write read its fields from the disk one by one

**Found by** the independent tester who ran the standing check.

**How it showed.** The check's scenario `hostile` failed on a saturated machine: [C7](C7-order-of-fields.md)'s `HDEL`s stalled nodes of all three regions.
In one run strong requests also failed during the next attack, on wide carts.

**Cause.** Only the tail of a wide cart is cached. A write looked for each other field on the disk, once to evaluate it and once to merge it, all in one event.
In profiles of the nine nodes those lookups took 4.7 s of the 10 s spent applying entries. The second stall was not the next attack's doing: the first one's
tombstones were collected just then, with a lookup for each, which took 9.2 s of 15.

**Fix.** Whatever is about to use 256 elements or more of a key reads them in one pass (`table/lookahead.go`): `HSET`, `HDEL`, `HMGET`, a restore, revealing,
a strong offer, a publication, a burial and a collection. The pass starts again at the next name when it has gone 2 KiB without one, so scattered names
cost about a lookup each. What it has read is dropped with that use, and effort is counted as before. A write sorts its fields, so each grave holds neighbours.

**Tests.** `TestAWideDeletionOfMissingFieldsWaitsForTheDiskOnlyAFewTimes` and `TestEveryWideUseOfAColdHashWaitsForTheDiskOnlyAFewTimes` failed without the fix.
`TestLookingAheadChangesNoAnswer` compares it with a map. At seed 366365 `hostile` failed just before the fix, and with it answered every one of 53,612 requests.
After C10a's fix it was run again at that seed and at 893558, on a machine that was short of cores for two thirds of the time, and again no request failed.

**Cost.** A write's cells are streamed in the order of their names, which changes no encoding. A wide write is still one event.
