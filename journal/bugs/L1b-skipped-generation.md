# L1b: A history had a generation that the register never gave out

**Found by** a developer who was making or attacking a related fix.

**How it showed.** A founding was promised, and a cut kept it from the register. The region went on by `trust-disks`, with a term above those promises. Later all its machines were replaced,
and the founding that followed took the same generation, with a lower term. The old machines were put back, and served their old data.

**Cause.** A member was taken to know of the register's latest founding if its term was at least as high.

**Fix.** Its log must also list that founding. The old machines then prove nothing, and recover from the other regions.

Such a log also outranked the present one by its terms, so a group that met it with no leader waited for an operator, and a struck machine that had it never rejoined.
Now the register gives out each generation before any prepare carries it, and takes no founding of an earlier one. Attempts that keep failing are spaced out, up to a minute, so that they cannot use generations up.

Ranking logs by their lists of foundings was tried first. It lost a write, by taking two bootstraps in a row for a history that had had a leader. A history now records the latest founding under which it has had one.

**Tests.** `TestOldMachinesWithHighTermsProveNothing`, `TestASnapshotThatSkippedAGenerationLoses`, `TestAStruckMachineWithHighTermsRejoins` and `TestAnUncleanRecoveryThatNeverHadALeaderSupersedesNothing`.

**Cost.** A founding takes one more commit of the strong log. The register has one more field, and a history two. A group that went on from a founding which was entered late, and whose founders have all rebooted since, needs every member for its next bootstrap.
