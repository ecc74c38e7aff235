# L2f: a write-ahead log that was removed together with its receipt left a hole in the store

**How it showed.** As [L2e](L2e-log-and-receipt.md), with both files removed. The store opened with the writes before and after that log's.

**Found by** the developer of L2e's fix, looking for its relatives. A sweep of all pairs of files found those below.

**Cause.** That is just what the removal of a log that has been flushed leaves, and Pebble replays whichever logs it finds. A receipt spoke only of its own file, so nothing held one file against another. For the same reason there was a hole:

- if a log or the manifest was put back to an older version together with its receipt;
- if the state store's newest log lost its end, and a table had been ingested since, which is in the manifest and in no log;
- if a copier took the manifest before such a table, and the log after the next write.

**Fix** (`pebblestore/inventory.go`). Each receipt has an inventory: how far the manifest and each other log had been synced. A store opens only if it meets all the inventories in its folder.
One is also synced to the file `inventory` for each new log and each ingested table, since nothing later names those. The first record after an ingested table carries one too.

Which logs are still needed is read from the manifest, where that number is the first field of a record. To record each rightful removal was the other way. It would have needed one more file to be right, and would have missed a manifest that went back.

**A folder that is copied file by file while in use** has no hole. If the copier met only small writes, the store opens, and may have gone back. If it met a flush, a compaction or an ingested table, the store may count as damaged.
So it may, as since [L2c](L2c-harmed-twice.md), if writes overtook the copier within a reused log, or the old bytes there are nearly the same as the new.
A folder of a node that is stopped, killed or frozen opens.

**What is left.** A newest log that is cut short or put back, with nothing ingested since, makes the store go back with no hole, as a restored disk does. So does putting back all the files.
To hide a log's removal takes removing the file `inventory` and all the receipts that name that log too.

**Tests.** `TestALogThatIsRemovedWithItsReceiptLeavesNoHole`, `TestAnyLogsThatAreRemovedWithTheirReceiptsAreMissed`, `TestAManifestThatIsPutBackAfterAPowerCutIsMissed`, `TestAFolderThatIsCopiedWhileInUseHasNoHole`,
and `TestNoTwoFilesThatAreRemovedOrPutBackLeaveAHole`, which tries about 5,000 folders. On real processes, `TestANodeMissesLogsThatWereRemovedWithTheirReceipts` removes all of a log store's logs. Before the fix the store opened, and only the core noticed, since the state was ahead. A hole was not brought about there.
For the fix's own danger, `TestNoCrashLeavesAnInventoryThatIsNotMet` and `TestAPowerCutAfterAKillDuringAFlushIsNotDamageAndLosesNothing`.
The mutants are `log-inventory`, `newest-log-inventory`, `ingest-inventory` and `inventory-in-log`.

**Cost.** One more fsync for each new log, ingested table and manifest. A start reads the logs that it replays up to twice more. Neither was measured.
A receipt has a new encoding, of about 100 bytes and not 33, so [the formats were raised](C16-formats-not-raised.md). One in the old encoding counts as torn, which is harmless.
