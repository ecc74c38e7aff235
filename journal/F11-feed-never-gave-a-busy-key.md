# F11: The change feed never gave a busy key to a slow reader

**Found by** an independent test of suspected faults. The manual had admitted a long wait.

**How it showed.** A reader that was slower than the writers got about 7,900 keys in 80 s, and never the one that changed 50 times a second.

**Cause.** Compaction dropped a change whenever its key had a later one. A busy key's only entry was therefore always near the end,
ahead of a reader who never got there.

**Fix.** A change stands for an earlier one only within a period. Periods are aligned, begin at about 17 s, and double as their age
does. So an entry is put off ever more rarely, and a reader of any speed reaches it. Replicas already compact at different times,
and the rows keep their form, so this needs no version.

A slow reader must still pass the other keys that changed first. Of 10,000 keys that all keep changing, one who takes 100 a second
can get each only about every 100 s, if it is to get them all. So the script that first showed the bug, which allows 60 s, still
fails. With 2,000 keys and a reader of 60 a second, the longest wait in 150 s was 47 s, over 2,674 other keys. On 288c6e3 it was 109 s, over 6,294.

**Considered.** With periods of one length, or a bound on the entries between two of one key, the log would grow with the writes of a whole
day and not with the keys. A listing for a reader who stays behind would walk the whole table.

To pass that script, a feed would have to favour one key over 10,000 that each change every 3 s, and all of those would then wait longer. Keeping one in sixteen of
all superseded changes should do that (it was not built), but a key with 5,000 writes a second would then cost every reader who is behind 300 entries a second.
What could still be gained is a constant: a reader may get every other key several times before the busy one, where once would do.
`TestASlowReaderGetsABusyKeyBeforeItGetsAllOthersTwice` shows that, and is marked as known to fail.

**Cost.** A key that changes all day keeps about 16 entries on disk, where it had one or two. A compaction's memory is at most about 30 MB,
where it was 20. Nothing on a write's path changes.

**Tests.** `TestAReaderWhoNeverCatchesUpStillGetsABusyKey`, and for the cost `TestADayOfChangesTakesAFewDozenEntriesForEachKey`.
