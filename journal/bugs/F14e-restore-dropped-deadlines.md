# F14e: A restore succeeded, and its keys had no deadlines

**Found by** an independent test of the operator's tools, on real processes, before any release had it. The fix of [F14](F14-late-restore-step.md) brought it.

**How it showed.** The home region lost its disks while a restore set deadlines. The tool repeated the pass and exited 0. Up to 53,000 of 60,000 sessions then never expired.

**Cause.** A deadline's step was taken for a late repeat if its key's vector was later than the start of the pass, and was answered `OK`. But a copy of a table raises every key's vector.

**Fix.** The vector now counts only once the shard has collected a tombstone from after that start. Until then the key's cells show every later write.
A step that the vector alone stops gets an error. The tool then asks what the region shows, and sends the pass again, stamped above that. The vector is held against that stamp, and the cells still against the first start.
A step that is really late has no tool to renew it.

| option | verdict |
| --- | --- |
| Only move the pass's start after a recovery | A region can copy a table with no recovery, and the step would still be dropped in silence |
| Only return an error | Safe, but a backup with expired keys makes tombstones, so such a restore would fail where 288c6e3 succeeds |

**Relatives.** The redo also reads vectors, and allows for copies. The fence of cells has always given an error.

**Cost.** One more timestamp in the tool's messages. A renewal counts as one of the restore's attempts.

**Tests.** `TestADeadlineIsRestoredOrRefusedAfterACopyOfTheTable` and `TestARestoreSendsAgainTheDeadlinesThatWereTakenForLate`. The first case passes, and so does one with expired keys, which takes a renewal.
