# L2b: one flipped bit in the newest write-ahead log erased the sound writes after it

**Found by** a developer who was making or attacking a related fix.

**How it showed.** In a cut, two machines acknowledged two writes, and were killed. One lost its disk. On the other, a bit flipped in the first write's record.
After the heal `status` said `Healthy` and the second write read as nil with its token. Its record had been sound, and was now on no disk.

**Cause.** Pebble tells damage from a torn end only by looking at later blocks of 32 KiB. In the last one, it drops all that follows a bad record, and then deletes the log.
A log's [receipt](L2a-log-hole.md) was written only when it was closed. So the node counted as heard from, with a disk that had gone back.

**Fix.** A log's receipt is written after each sync of the log, but is itself not synced. It can thus lag, and never lead.
After a loss of power it lacks what the kernel had yet to write, commonly up to half a minute. Harm to those last records is left to [L2c](L2c-harmed-twice.md).

**Test.** `TestAHarmedNewestLogIsNotTakenForATornOne`, in which all cases failed before; the mutant is `newest-log-receipt`.
On real processes the first case now has the store in `damaged-1`, with the write in it, and `status` says that the shards wait for that node (one run).

**Cost.** One write of 33 bytes to the kernel's cache in each commit. Not measured.

At first a newest log that was cut short counted as damaged too. But so then did most folders that were copied while their node ran, and a region that was restored from those waited for a strike.
A log that lacks its very end has no sound record to lose, so it counts as having gone back (`TestANewestLogThatOnlyLacksItsEndHasGoneBack`).
