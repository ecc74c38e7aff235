# N8: A backup or an export made the expiring part of a key last for good

**Found by** an independent test of leases, as 2 keys of 400 that had a TTL before a backup and none after it. A review of the known bugs found the cause.

**Cause.** Concurrent writes can leave a key in parts with different deadlines. A backup had room for one, and gave the last.

**Fix** (version 6, and format 4 of backups). Each item says which part it is in, and a count that is itself in parts becomes a value and some increments. A restore imports the parts in the
order in which they go, so that each has a stretch of stamps, and then gives each stretch its deadline in one write. A backup with no such key keeps its earlier format.
An export's file is read by ordinary commands, which cannot make parts. So it has only the part with no deadline, and names the key, as it does one with two types.

**What failed.** A restored value is a `SET`, whose own lease had no end and covered the whole key. It now gets its part's deadline.

**What stays.** A sorted set's score is split as a count is, but only if floats add up to it exactly. Otherwise all of it lasts as long as any does.
A part whose end would change no answer is left out, such as a second addition of a member that stays. So a restored key can show no TTL where the first did, as an independent test of the tools saw.
A limit of three parts, and their joining at the next addition, were [mended later](N8a-restored-parts-join.md).

**Cost.** A backup goes through the whole of a key with leases, where it could stop at the first lasting write. A restore of such a backup reads it once more for each later part.

**Test.** `TestEachPartOfAKeyKeepsItsDeadlineThroughABackupAndAnExport`.
