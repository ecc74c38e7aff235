# L2c: harm to the end of the newest log hid harm before it

**Found by** a developer who was making or attacking a related fix.

**How it showed.** A bit was flipped in the first of a log's six records, and one in the last. The store opened with none of them, though four were sound.

**Cause.** [A log that lacks its very end](L2b-newest-log.md) counts as having gone back. That was judged by its length and its last 16 bytes, and what came before was then not checked.
Nor was anything checked beyond a receipt that lagged after a power cut, or in a log whose receipt was harmed too. Pebble's own check is of little use there:
it looks only at later blocks, and the count of synced bytes that it goes by leaves out every write that filled a block.

**Fix.** A store begins a record only when the one before is synced. So a record that begins soundly after a bad chunk is damage, whatever the receipt says (`pebblestore/records.go`).
A torn write has none after it, and neither has a copy that missed the end. `Copy` no longer asks Pebble for a sync, which was the one way to have two records unsynced.

That was not enough. On real processes, with two bits flipped in the last records of the only disk that had them, `status` said `Healthy` and acknowledged writes read as nil.
One bit in the last 16 bytes did as much. So an end that differs from its receipt by three bits or fewer is now damage: the old bytes of a reused file seldom come so close.

Beyond its receipt, a reused log holds clients' old values, and a search of every byte would let a client forge damage. So there only the starts of blocks, and the lengths in headers, are followed.

**What is left.** A log whose last records are cut off or wiped is just what a copy leaves, and passes for one. So does harm to the last record if it is beyond the receipt, and harm to a chunk's length, kind or log number, if it is in the last 32 KiB and beyond the receipt.
Those two take a power cut or a harmed receipt as well. The store has then gone back, with no hole.

**Tests.** `TestHarmToTheEndOfTheNewestLogHidesNoOther`, `TestASoundRecordAfterABadOneIsDamageWhateverTheReceiptSays`, `TestAFlippedBitAtTheVeryEndOfTheNewestLogIsNotAMissingEnd`, and `TestAnOldValueThatLooksLikeRecordsIsNotDamage` for the fix's own danger.
The mutants are `flipped-end`, `stranded-record` and `stranded-without-receipt`.

**Cost.** A start after a kill reads the newest logs once more. A copy of a running folder counts as damaged if the node's writes overtook the copier within a reused log.

**Since the logs left Pebble,** it has only state, which a node builds again from its logs. So the end of its newest log holds no write's only copy.
On real processes, a region took 1,126 writes in a cut and lost power, and the newest such log on each of its three disks was cut to 30 bytes. It recovered by itself with every write (one run).
