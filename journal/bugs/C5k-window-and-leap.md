# C5k: the window of a full region held up its leap, and one exhausted machine abroad cost it its room

**Found by** a tester who attacked the fix of C5d, on real processes.

**How it showed.** A full region that had to copy one shard converged after 26 s and not 2, and a second cut in that time had it refuse its own clients.
And one exhausted follower abroad made an exhausted region go on taking writes until it was spent. No release had either.

**Cause.** After a copy nothing is revealed, and so nothing is trimmed, until every shard has reached the leap. [C5d](C5d-no-room-for-each-other.md)'s window ignored that. It also took one machine for its region.

**Fix.** A region that is only full takes whatever its leap needs. One that is exhausted goes on in step only beside a region in which most of the shard's machines are.

**Tests.** `TestAFullRegionTakesAllThatItsFrontierNeedsToLeap` and `TestOneExhaustedMachineAbroadCostsAnExhaustedRegionNoRoom`.

**Cost.** As before C5d's fix, a leap can use up half of the reserve. A region that is exhausted by a minority of its machines, beside a dead one, is not seen as such.
