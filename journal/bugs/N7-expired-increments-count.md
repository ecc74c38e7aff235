# N7: Expired increments went on counting

**Found by** a review of the known bugs. It is mended with no fault and in short cuts, and is open in long ones.

**How it showed.** A region increments a count before and after a deadline that it has not heard of. The earlier increments should go at that deadline, but lasted as long as the later ones.

**Cause.** A count stores one running total for each log, which was split only where that log found it expired.

**Fix** (version 6). [The argument against a fix](../rulings.md#what-rulings-do-not-mend) looked only at the log that adds, which learns the deadline too late. But the region that chose the deadline knows it before any later increment exists,
and gets the totals in order. When it sees one pass the deadline with no step, it writes where the total stood, as a split. That is a fact and destroys nothing, so an extension still brings the increments back.

**What failed.**

- One split for each total. A later one, at a deadline that did not hold, replaced the one that mattered, and expired increments returned in 8 histories of 15,000. A total now keeps four.
- The judge held that an `EXPIRE` covers all that it finds. One that comes just before the split finds increments that have expired, and to keep those would bring this bug back for every sliding TTL. The judge now lets them go.

**What stays.** No region sees the total at the deadline if the increments arrive merged, as in a span or a copy, or in a strong request's offer. The same goes if the notes are lost with all of a shard's replicas, or overflow 4 MiB.
An exact answer for any deadline takes every increment of a cut, which a span exists to leave out. A count can also still be too high after over eight lives in one cut. And the count is too high for the round trip that a split takes.

**Cost.** Each such race costs one more write in each region that sees it. A merge of another log's increment into a key with a TTL looks at the leases.

**Tests.** `TestIncrementsGoAtADeadlineThatTheirRegionHadNotHeardOf` and `TestIncrementsFromBeforeAnUnheardDeadlineStopCounting`. The judge demands the split wherever a region could have made it.
`TestIncrementsGoAtAnUnheardDeadlineThoughTheyArriveMerged` is expected to fail.
