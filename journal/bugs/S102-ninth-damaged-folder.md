# S102: a node stopped at its ninth repair, however long that had taken

**Found by** reading, and listed as a known issue.

**How it showed.** With eight `damaged-N` folders, the next bad sector stopped the node until an operator moved one. With eight `struck-N` folders, it never gave up a log again.
From the fifth folder on, one damaged table also cost the whole store.

**Cause.** The bounds were meant to stop a fault that repeats from filling the disk, but counted every folder that had ever been made.

**Fix** (`host/aside.go`). They count only the folders of the last day, and the numbers go on past eight. The room that old folders take is handled as on any full disk, and `status` still lists them.
To delete the oldest was rejected, since any of them may have the only copy of a write.

**Left.** A node that makes eight in one day still stops, until some are moved or are a day old. A damaged table still costs a restart of the process, since no read of a table can return an error.

**Test.** `TestFoldersFromEarlierDaysStopNoRepair`.

**Cost.** None. The earlier release does not list a folder whose number is over eight.
