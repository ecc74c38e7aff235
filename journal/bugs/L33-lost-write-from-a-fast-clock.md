# L33: A lost strong write from a fast clock came back with a struck region, and undid a later one

**Found by** a tester who attacked the fix of [L18v](L18v-told-before-it-was-back.md), on real processes, after a developer had suspected it.

**How it showed.** `SET k first` was committed by `ap` and two other machines, all with fast clocks. Those two were put on snapshots, and `ap` was struck. `SET k later` was then acknowledged, and read.
When `ap` returned, every copy went back to `first`, and so did strong reads with the token of `later`.

**Cause.** A founding puts its clock past that of every machine that it hears, but it does not hear those that are struck. So the later write had the lower stamp. Only a write with an id made the lost one contested.

**Fix.** A lost write is also contested if it would replace one from since the founding (`wouldUndo` in `agreed/writeoff.go`). With right clocks it never would.
The first form of that took a later weaker value, which carried a lost increment, for such a write. A tester showed that (`TestALaterWeakerWriteOverALostOneIsNotContested`).
The region then stays apart until that key takes another strong write, or it is emptied. To stamp the later write again would end that by itself, but would undo the weaker writes that had followed it, as in [L18t](L18t-value-put-back.md).

**Test.** `TestALostWriteFromAFastClockUndoesNoLaterStrongWrite`, with the mutant `write-off-fast-clock`. With the fix, the tester's script read `later` in the two other regions, and `ap` stayed apart.

**Cost.** One more way into [L18x](L18w-writes-of-a-contested-region.md). It changes what an entry of the strong log does.
