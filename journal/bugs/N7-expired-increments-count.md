# N7: Expired increments go on counting

**Found by** a review of the known bugs. It is open.

**How it shows.** A region increments a count before and after a deadline that it has not heard of. The earlier increments should go at that deadline, but last as long as the later ones.
A count can also be too high if it has had over eight lives in one cut, and an extension then arrives.

**Cause.** A count stores one running total for each log, which is split only where that log found it expired, and at eight places at most.

**Why it stays.** To split it later takes the total as of the deadline. [The page on rulings](../rulings.md#what-rulings-do-not-mend) has the options, of which none was built.

**Test.** `TestIncrementsGoAtADeadlineThatTheirRegionHadNotHeardOf`, which is expected to fail. The judge of the random histories allows this case.
