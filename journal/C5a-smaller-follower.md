# C5a: a follower with a smaller disk fills it, and stays full (open)

**How it showed.** One of a cut-off region's three machines had a file system of 700 MiB, and the region took 900 MiB of writes. That machine ran down to 0 bytes free, and still had none 40 s after the heal.
The other two refused nothing. Started on an empty folder, it rejoined.

**Cause.** A follower stores whatever its leader commits. With no room it cannot log the entries that would let it drop its backlog.

**Not fixed.** Two ways were thought through, and neither was built:

- A follower that ignores entries keeps its last room, but also never hears that its backlog may go. It would have to give up its copy, which may be one of only two.
- A leader that refuses writes for a follower's sake lets one small disk stop a region that has a sound majority.

**Test.** `TestAFollowerWithAnExhaustedDiskKeepsItsLastRoom`, which is marked as a known bug.
