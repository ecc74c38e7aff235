# L5c: two backups into one folder both succeeded, and left a damaged one

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Two backups were started 20 ms apart with the same folder. Both said that they had succeeded. In 11 pairs of 30, `restore --check` found the result damaged.

**Cause.** A backup checked that its folder was empty, and wrote nothing there until it had frozen its shards.

**Fix.** It first makes the file `in-progress`, which only one can do, and removes that when it ends.

**Test.** `TestTwoBackupsCannotTakeOneFolder`, with the mutant `backup-claim`.

**Cost.** A backup that is killed at once leaves that file, so its folder must be emptied before it is used again.
