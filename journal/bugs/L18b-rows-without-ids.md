# L18b: A continued copy brought writes without their ids

**Found by** a developer who was making or attacking a related fix.

**How it showed.** A region's copy was continued from a later checkpoint, and its source then lost its disks. A write that had come only in the copy's rows
[reached every region](L8-rows-ahead.md). Its repeat, with the same `ONCE` id, counted again.

**Cause.** A continued copy took only the ids of its first checkpoint, lest one come without its write. It left the rest to a stream that was then destroyed.

**Fix.** A copy remembers at which row each later checkpoint took over, and what that one had revealed. It takes an id if the key's rows are from a checkpoint that had the write.

**Tests.** `TestAWriteThatCameOnlyInACopysRowsKeepsItsID`, which failed without the fix, and `TestAContinuedCopyTakesTheIDsOfTheWritesInItsRows`.

**Cost.** While a copy is under way, the header has a row's name and a vector for each of up to 16 later checkpoints.

The ids of later writes in older parts than those 16, or in a collection whose rows are from two checkpoints, are filed [in doubt](L18a-merged-without-ids.md)
until the stream brings them. `TestACopyThatIsContinuedManyTimesLeavesNoWriteWithoutItsID` shows the first, with the mutant `receipt-of-old-leg`; the second has no test.

So are the ids that the source itself had ahead of its streams, from a continued copy of its own. At first those were left to the stream, and a repeat counted twice in
`TestAContinuedCopyOfAContinuedCopyLeavesNoWriteWithoutItsID` (mutant `receipt-ahead-of-source`). That costs one more vector in the header during a copy.
