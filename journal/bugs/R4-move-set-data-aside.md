# R4: A power cut during a move set data aside

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A region lost power while a machine was being drained. That machine copied both its stores to `struck-1`. `status` then warned of lost writes, though none was, and `erase` failed.

**Cause.** A leftover was erased only if the leader's latest unclean recovery was its own. Every power cut begins another.

**Fix.** A leftover is also erased if the [splices](F10s-disks-overwritten-unsaved.md) show that the recoveries since kept all of it, as they already did for a member's disk.

**Cost.** None. A leftover that ends in entries which no member had is still set aside, since nothing shows that they were never committed.

**Test.** `TestALeftoverIsSetAsideAfterAnUncleanRecoveryOnlyIfThatMayLackSomeOfIt`, with the mutant `leftover-kept`.
