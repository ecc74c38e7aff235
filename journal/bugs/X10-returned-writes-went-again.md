# X10: Writes that a PERSIST had kept went at a later write

**Found by** the random histories of `test/expiry` (seed 40348), before version 6 was released.

**How it showed.** `ap` shortened a TTL in a cut. `us` saw the old deadline come, filled the key again and persisted it. After the heal the key rightly had its old fields and no TTL. A `PERSIST` in `ap` then took them.

**Cause.** A choice that had seen a removed deadline come reached back to the last deadline in any ruling. The shorter one entered a ruling only when it was replaced, and then cut that reach short.

**Fix.** A deadline bounds the reach only if it is no later than the one before that the choice's own log had seen come, and was chosen no later. To compare the deadlines alone was not enough.

**Cost.** More can come back after a cut.

**Test.** `TestWhatAChoiceHasBroughtBackStaysWhenAnEarlierDeadlineIsReplaced`.
