# A28: after a strike of a whole region, strong writes with ids wait for it (open)

**Found by** the independent tester who ran the standing check.

**How it shows.** The scenario `strike`, with seed 721632 at 361a54c. All of `eu` died, one machine rebooted in each other region, and `eu`'s were struck. The strong logs went on, but refused 52 of 52 writes with ids until `eu` returned.
That breaks P38 and P19. Nothing was lost or wrong.

**Cause.** It came of [L18g](L18g-overtaken-in-a-stream.md)'s fix. After a founding, such a write waits for every region's account, and a struck region gives none.

**Why that fix stays.** A strike does not keep a region from returning with its stream. That may hold the only copy of a strong write which the log has lost, and the repeat would then count beside it.
A refusal is the lesser fault, and [a word for the disks ends it](A25-word-after-the-founding.md).

**Left to try.** The founding could end the struck region's epoch where the others have it, in [the histories that the strong log keeps](L18m-given-up-beside-its-repeat.md), so that a region which returns is outdated.
It would then have to compare even after a restart with proof, and would give up its unsent causal writes, which today come back. That has not been built.

**Test.** `TestAStrikeOfAWholeRegionLetsCheckoutsWithIDsGoOn`, which is expected to fail.
