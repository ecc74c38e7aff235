# L2c: harm to the end of the newest log hides harm before it

**How it shows.** A bit is flipped in the first of a log's six records, and one in the last. The store opens with none of them, though four are sound.

**Cause.** [A log that lacks its very end](L2b-newest-log.md) counts as having gone back. That is judged by its length and its last 16 bytes, and what comes before is then not checked.

**Open.** No fix has been tried. One is to excuse the end only if no sound record follows the first bad one.

**Test.** `TestHarmToTheEndOfTheNewestLogHidesNoOther`, marked as known to fail.
