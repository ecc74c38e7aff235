# L18u: A repeat was told that its write was back, while a contest kept that away

**Found by** a tester who attacked the second form of the fix of A28, on real processes.

**How it showed.** A struck region returned with two lost writes, of which one was contested. The repeat of the other got the `UNKNOWN` that says to read the key, and then write with no id.
The read showed nothing, so the client wrote again. Once the contest was over, the count was 2.

**Cause.** The vetting made the same mark as an offer does, but the write was not yet in the agreed state.

**Fix.** The vetting's mark answers `NOQUORUM`. The offer that brings the write replaces it with the usual one.
A second tester then counted twice by the mark of another lost write to the same key, which had left the struck region. So every mark answers in that way while a region is written off.
[L18v](L18v-told-before-it-was-back.md) has since replaced the first of these two rules.

**Test.** `TestARepeatIsNotToldThatAWriteIsBackWhileAContestKeepsItAway`, and `TestAMarkTellsNobodyToReadTheKeyWhileARegionIsWrittenOff`, with the mutant `write-off-second`.
`TestARepeatDoesNotOvertakeAWriteThatAStruckRegionIsBringingBack` now expects that refusal first, and the `UNKNOWN` once the write is back.

**Cost.** Even if the region is emptied instead, that key refuses strong writes with ids until the mark has aged out. The bug was never in a release.
