# L18r: After 32 recoveries, an old token made the strong log forget the latest

**Found by** a tester who attacked the fix of L18m, by reading.

**How it showed.** Only in a unit test. It takes over 32 recoveries of one region, and a strong request whose past is older than those, in a region that has yet to hear of the last.
The strong log then forgot what the later recoveries gave up, until another request depended on them. Had all three regions gone back in that time, [a write could have counted beside its repeat](L18m-given-up-beside-its-repeat.md).

**Cause.** A lineage keeps 32 epochs. The request's history ended in one that the strong log's had forgotten, so the two could not be compared, and the request's replaced it.

**Fix.** A history that continues the region's whole stream is never replaced.

**Test.** `TestAnOldTokenDoesNotReplaceALaterHistory`, with the mutant `history-forgotten`.

**Cost.** None.
