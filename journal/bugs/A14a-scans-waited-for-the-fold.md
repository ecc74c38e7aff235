# A14a: Scans and backups waited for a fold

**Found by** a ten-minute cut at full load.

**How it showed.** While `status` said `backlog folding`, a scan got `OVERLOADED` and a backup did not begin. Under load that could last for minutes.

**Cause.** Both read the stored rows, which lack what the [spans](../spans.md) show until the cursor has passed. The cursor gives way to clients, down to 200 KB a second in a shard.

| option | verdict |
| --- | --- |
| A least speed for the fold, always or while a scan waits | Ten minutes' backlog takes a node's core many seconds. To spend them within a scan's timeout would starve its clients. |
| Let a scan follow the cursor, which goes in the same order | It would still end only with the fold. |
| Merge the spans' cells in the reader | A second copy of the rules for deadlines and collected tombstones. |
| Fold in a table that is thrown away | Built. |

**Fix.** A checkpoint has the spans as well as the rows. So an image folds about one block's keys at a time, outside the core, by the code of the real fold, and lays the changed rows
over the stored ones (`table/folded.go`). Scans, backups and exports read that as they would any table. Nothing that is stored or sent has changed. A copy for another region still waits.

**Cost.** During a fold, such a reader searches the disk for each key that the cursor has yet to pass, so a step of a scan examines at most 500 keys. Each step also reads the spans' indexes. Neither was timed.

**Tests.** `TestAnImageOfAFoldHasTheRowsThatTheFoldLeaves` compares every row, for 60 random histories. `TestAScanDuringAFoldDoesNotWait` and `TestABackupDuringAFoldHasTheSpansAndDoesNotWait`
replace two scripts that demanded the wait, and also check what is read.
