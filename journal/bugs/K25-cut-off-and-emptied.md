# K25: Writes were reported lost with one region cut off and a second emptied (not reproduced)

**Found by** a test of e83e039, whose [record is gone](../on-record.md).

**The attempt.** Nine real processes took 900 writes a second at most, at all three levels in all three regions. One region was cut off, and 3 s later a second crashed and lost its disks.
That was done in all six ways, half of them with the heal before the restart. Every key was then read in every region.

Of 36,323 acknowledged writes, two were missing. Both were weaker writes that the emptied region had acknowledged while its machines were being killed, so no other had them.
The promise allows that, and such a loss would have looked like the one reported.

**Why no other can be lost.** A strong write is on disks in two regions, and a weaker one that has left is in another region's log. The emptied region serves nothing until both others have
fenced its stream, and it has taken back all that they hold (invariant 19). So it waits out the cut. A strong log that may have lost entries waits for every region too (18 and 23).

**Test.** `TestAnEmptyRegionWaitsForBothOthers`, and the simulator's seeds, whose oracle knows which writes had left.
