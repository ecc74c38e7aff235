# L1b: A history had a generation that the register never gave out

**How it showed.** A founding was promised, and a cut kept it from the register. The region went on by `trust-disks`, with a term above those promises. Later all its machines were replaced,
and the founding that followed took the same generation, with a lower term. The old machines were put back, and served their old data.

**Cause.** A member was taken to know of the register's latest founding if its term was at least as high.

**Fix, in part.** Its log must also list that founding. The old machines then prove nothing, and recover from the other regions.

**What is left.** Such a log still outranks the present one. If it meets the others with no leader and no proven majority, the lists of foundings make the group wait for an operator, and nothing is lost.
A cure is to reserve each generation in the register before any prepare carries it. That takes a second commit of the strong log, and attempts that fail would use generations up. It is not built.

**Tests.** `TestOldMachinesWithHighTermsProveNothing`, and for what is left `TestASnapshotThatSkippedAGenerationLoses`.

**Cost.** None in the usual case. A group that went on from a founding which was entered late, and whose founders have all rebooted since, needs every member for its next bootstrap.
