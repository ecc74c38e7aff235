# L7: A restored region brought deleted data back

**Found by** the review of 0b1e928.

**How it showed.** A count of 100 was deleted. A region was restored from before that, and cut off before its copy began. After the heal a strong `INCR` had made the count 101 everywhere.
Likewise a wiped region that was cut off during its copy resumed, and answered eventual reads from an empty table.

**Cause.** A region waited for its copy only while it *wanted* one, and it wants none when it hears no region. It resumed on the old table, and published a strong outcome merged with the deleted cell.

**Fix.** A region resumes only when it lacks nothing by the two answers, heard or not, and has revealed as far as either has collected tombstones.
A region that has answered collects no more until its gap has closed, so its answer stays true.

**Tests.** `TestARestoredRegionPublishesNoDeletedCount` and `TestAWipedRegionDoesNotAnswerFromItsEmptyTable`.

**Cost.** Such a region refuses until the heal. After a mere power cut both conditions already hold.
