# A5f: A late answer waited for a slow disk

**Found by** a developer who ran `TestAStrongRequestFetchesBothCopiesOfItsKeyTogether` with 60 seeds. Three of them failed.

**How it showed.** With all of a region's disks slow, a strong read took 3.9 to 5.6 s, where one fetch takes at most 3.6.

**Cause.** In two seeds a node forwarded the read while its own write was slow, gave that attempt up, and began to fetch the key itself. An answer to the first attempt
was then [kept](A5c-answer-of-an-attempt-given-up.md) until the second had ended. The third seed is no fault: the lead changed hands, which took 0.4 s, and the fetch then drew 3.58 s.

**Fix** (`awaitDisk`). A late answer ends a wait for the disk, since that attempt has submitted nothing.

**Test.** `TestALateAnswerEndsTheWaitForADisk`. Its read took 18 s before, and now takes under 2.
