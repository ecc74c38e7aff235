# G2: A purge could wait for ever beside merges, and the scrub missed a deleted file

**Found by** an independent test of the storage engine, by reading. Neither was seen on real processes.

**Cause.** A purge waited for a moment at which no table was being merged whole, even by a merge that began after its own had ended. Tables with more waste also went before those
that it waited for. The scrub read through a handle that was already open, so a file that something had deleted was missed until the next restart.

**Fix.** A table counts as purged once its last finished merge began late enough, and a purge's merges begin before other whole merges. The scrub checks each file's name and size.

A purge also waits for the files that a broken-off snapshot has kept, and must, since they have their source's garbage. Those are dropped after some minutes, so that was left.

**Tests.** `TestAPurgeDoesNotWaitForALaterMerge` and `TestTheScrubMissesNoFileThatWasDeletedWhileOpen`.

**Cost.** None that was measured. It needs no version.
