# C5j: a full region that came back on older disks never got its own stream back

**Found by** a tester who attacked the fix of C5d, on real processes.

**How it showed.** `us` was full of backlog, and was restored from snapshots. With every machine up, it refused even reads until a machine in `eu` was given room. No release had it.

**Cause.** [C5d](C5d-no-room-for-each-other.md)'s fix let it take more of a stream only while it kept less than a window. It can trim none of its own until it has all of that.

**Fix.** A region that is only full does not hold back its own stream. One that is exhausted still takes nothing, as before that fix.

**Test.** `TestAFullRegionGetsItsOwnStreamBack`.

**Cost.** None.
