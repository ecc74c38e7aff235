# X100: Increments that overflowed only together wrapped round

**Found by** an independent reading of the promises, which disputed that this part of W22 had to be a limit.

**How it showed.** `us` adds 2⁶³ − 1 to a count while `ap` adds 1. Both regions then read −2⁶³.

**Cause.** Each log's running total, and their sum, had 64 bits.

**Fix** (version 6). A new kind of tally has 128 bits, of which the upper half is stored only if it is needed. A reader gets the true sum. If that is out of range, an increment gets `ERR`, as it does for such a string in Redis.

**Not built.**

- To sum the old tallies in 128 bits. One log's total can rightly wrap, as after `SET` to the least integer and two large increments, so stored counts would have changed.
- To stop at the largest integer. That is a count which nobody wrote, and a later decrement would seem to do nothing.

**Cost.** A total takes 16 more bytes in memory. A count that was there before the upgrade gets one more tally for each log that adds to it.

**Tests.** `TestACountIsTheTrueSumOfItsIncrements`, `TestIncrementsThatOverflowOnlyTogetherDoNotWrapRound` and `TestATotalThatWrappedInAnEarlierVersionKeepsItsCount`.
