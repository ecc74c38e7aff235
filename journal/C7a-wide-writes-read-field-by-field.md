# C7a: a wide write reads its fields from the disk one by one (open)

**How it showed.** The check's scenario `hostile` failed on a saturated machine: [C7](C7-order-of-fields.md)'s `HDEL`s stalled nodes of all three regions. On an
idle cluster they cost each node of their region 3.6 to 4.4 s of CPU, and each other node 1.5 to 2.1 s.

**Cause.** Only the tail of a wide cart is cached. A write looks for each other field on the disk, once to evaluate it and once to merge it, all in one event.
A lookup that finds nothing adds nothing to the entry's effort. The lookups were counted, but no profile was taken, so they may not be all of the time.

**Why it is open.** It was found too late to fix and test. A wide write could read its key's elements with one scan. Nothing is lost, and no answer is wrong.

**Test.** `TestAWideDeletionOfMissingFieldsWaitsForTheDiskOnlyAFewTimes`, which is expected to fail.
