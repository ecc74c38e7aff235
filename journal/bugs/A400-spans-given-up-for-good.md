# A400: A slow receiver lost its span for good

**Found by** a run on 36 machines, where a region stayed ten minutes behind under load. An independent test of the system's limits then gave the likely cause.

**How it showed.** Two slow machines in the returning region stopped taking spans. Their streams went on by batches, which gained nothing on the load, and the whole region waited for them before it could leap.

**Cause.** Three fixed times took slowness for loss. When a part's commit passed its deadline of 2 s, `feed` dropped every part that waited. The sender saw no progress, and sent its window again every 500 ms.
After 7 s it gave the span up, and never tried again for that target. Each of these allowed for a slow machine only if its pings were slow, and a follower that is behind in applying answers pings at once.

**Fix.** The intake waits for a commit for as long as the log can still hold the command, and keeps its queue even after that. From version 6 a report says of which streams the leader has more on its way into
the log. While it says so, the sender repeats nothing and gives up nothing. A span that is given up for any other reason is tried again after 2 s, and then after twice as long each time, up to a minute.

A stuck region must hold up no other. So the quicker region's batches wait for it only while it has taken a part in the last 5 s, and its backlog is no safer from trimming than before.

**Cost.** About 25 bytes in each report under load. A span that can never work rests its batches for 7 s at each try. At version 5 a slow receiver is still sent repeats, and its span is given up and resumed.

**Tests.** `TestASpanOutlastsALogThatCommitsNothingForLong` and `TestASpanThatWasGivenUpIsResumed`. Both fail without the fix.
