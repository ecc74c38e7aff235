# L12c: A leaver that had only promised seconded a vacancy

**Found by** a developer who was making or attacking a related fix.

**How it showed.** Beside a vacant slot, one voter was being drained and the other stopped. The third machine returned, and it and the newcomer went on with the leaver's promise.
They acknowledged a write and stopped. The old pair then met, went on from its old log with a higher term, and overwrote theirs. No disk was lost, and no operator said anything.

**Cause.** Rule 2 took the other voter's log to show whether the group had gone on. A leaver gets no vote in a bootstrap, and so never gets its entry.

**Fix.** Nobody vouches for a vacancy if one of its pair has promised a bootstrap with two machines outside the pair. That cannot be outside a move.

**Test.** `TestALeaverThatOnlyPromisedSecondsNoVacancy`.

**Cost.** After such a bootstrap has failed, the pair waits for one of the other two.
