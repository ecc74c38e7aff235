# C5i: a full region stopped a healthy one's checkouts

**Found by** a tester who attacked the fix of C5d, on real processes.

**How it showed.** `us` was full, and `ap` was cut off or exhausted. After 6 MB of writes in `eu`, which had room, every checkout there got `NOQUORUM`, and its tokens got `BEHIND` in `us`. No release had it: it came of [C5d](C5d-no-room-for-each-other.md)'s fix.

**Cause.** That fix held every stream to a window if any machine abroad was full. A window opens only when the third region takes the stream too.

**Fix.** A full region holds back only the stream of a region that is full itself, and so has stopped taking writes.

**Test.** `TestAFullRegionHoldsBackNoRegionThatHasRoom`.

**Cost.** As before C5d's fix, a healthy region's writes can use up half of a full one's reserve.
