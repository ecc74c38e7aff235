# L8: A write that came in a copy stayed in one region

**Found by** the review of 0b1e928.

**How it showed.** A copy was continued from a later checkpoint, and its source then lost its disks. For good, the copying region showed a write for which the other two gave nil.

**Cause.** A continued copy has rows from beyond the point that its streams have reached. The region answered the source's question by its streams alone.

**Fix.** A machine knows the last write that its rows may hold. If a fence, or its own resuming, finds the stream short of that, it claims strays, so that the others copy its table.
Neither of them goes on into the new epoch before it has, or it would answer tokens without the write. A copy continues only from a region in the same epochs that has every write in the rows so far.

**Tests.** `TestAWriteThatCameOnlyInACopysRowsIsKeptEverywhereOrNowhere`, `TestRowsAheadOfTheirStreamReachEveryRegion`, `TestARegionThatIsBehindTwoNewEpochsWithStraysCatchesUp` and those in `regional/repair_copy_test.go`.

**Cost.** A mere power cut in one region, just after another's continued copy, costs two needless copies.
