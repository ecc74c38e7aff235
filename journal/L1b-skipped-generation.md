# L1b: A history had a generation that the register never gave out

**How it showed.** A founding was promised, and a cut kept it from the register. The region went on by `trust-disks`, with a term above those promises. Later all its machines were replaced,
and the founding that followed took the same generation, with a lower term. The old machines were put back, and served their old data.

**Cause.** A member was taken to know of the register's latest founding if its term was at least as high.

**Fix.** Its log must also list that founding. The old machines then prove nothing, and recover from the other regions.

Such a log also outranked the present one by its terms, so a group that met it with no leader waited for an operator. Now a log gives way to one whose history was founded in the knowledge of it, and has had a leader since.
That is the order which the terms were meant to give. Reserving each generation in the register would also do, but takes a second commit of the strong log, and attempts that fail would use generations up.

**Tests.** `TestOldMachinesWithHighTermsProveNothing` and `TestASnapshotThatSkippedAGenerationLoses`.

**Cost.** None in the usual case. A group that went on from a founding which was entered late, and whose founders have all rebooted since, needs every member for its next bootstrap.
