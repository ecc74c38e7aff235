# L2a: a missing or emptied write-ahead log left a hole in the store

**Found by** a developer who was making or attacking a related fix.

**How it showed.** Found while looking for relatives of [L2](L2-manifest-hole.md). A store that is killed during a flush has several write-ahead logs.
With an earlier one removed or emptied, it opened with its last write and without some before it.

**Cause.** Pebble replays whichever logs it finds, and does not check that one continues another.

**Fix.** Each log has a receipt too, which is completed when the log is closed and removed before the log is deleted or reused.
A receipt with no log, or a log that does not match, is damage.

That left out the newest log of a process that was killed, which is [L2b](L2b-newest-log.md).

**Test.** `TestAHarmedWriteAheadLogLeavesNoHole`, which failed for both stores before; the mutant is `log-receipt`.

**Cost.** A checksum of all that goes into a log, and four more fsyncs for each new one, which is once in a memtable. Not measured.
