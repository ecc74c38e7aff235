# N8a: An addition to a restored key gave all of its parts the longest lifetime

**Found by** the author of the fix of [N8](N8-backup-made-a-part-last.md).

**How it showed.** A key with an expiring part and a lasting one is restored. After an `HSET` in its home region, the first part never expired. And a backup kept only three of a key's deadlines.

**Cause.** An addition repeated the longest lease for all of its log's writes, and a restore makes the whole key the writes of one log. A log had room for three terms.

**Fix** (version 6). An addition that repeats its log's last lease only moves that on, and leaves the earlier terms to answer for the earlier writes. A restore may give a log 32 terms. No addition makes the list grow beyond three, or cuts a longer one short.

**Cost.** A restore reads the backup once for each part of the key that has the most.

**Tests.** `TestARestoredKeyKeepsItsPartsThroughAnAddition` and `TestARestoredKeyKeepsManyPartsThroughAdditions`.
