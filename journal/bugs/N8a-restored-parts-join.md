# N8a: An addition to a restored key gives all of its parts the longest lifetime

**Found by** the author of the fix of [N8](N8-backup-made-a-part-last.md). It is open.

**How it shows.** A key with an expiring part and a lasting one is restored. After an `HSET` in its home region, the first part never expires.

**Cause.** An addition repeats the longest lease for all of its log's writes, and a restore makes the whole key the writes of one log.
That page names two more ways in which a restored part goes late, which have no test.

**Why it stays.** An addition would have to begin its lease where the longest began, and keep the shorter terms. A log has room for three, and a fourth joins two of them. That was not built.

**Test.** `TestARestoredKeyKeepsItsPartsThroughAnAddition`, which is expected to fail.
