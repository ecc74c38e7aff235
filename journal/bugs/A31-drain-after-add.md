# A31: `drain` waited for ever for a machine that had been taken back

**Found by** a tester of operations, as a lead that a developer reproduced.

**How it showed.** `tidemark drain us-1` was waiting when someone ran `tidemark add us-1`, which is what `status` advises for a move that cannot finish. The first command never returned. Nor did `remove` or `replace`.

**Cause.** It waited only for the machine to hold nothing, and never looked whether it was still being drained. For the same reason it could report success for a machine that was empty but had just been taken back.

**Fix.** It succeeds only on a map in which the machine is both empty and not active. It fails, and says why, on one in which the machine is active again. If it never saw the machine draining, that takes 30 s.

**Test.** `TestADrainEndsWhenItsMachineIsTakenBack`. It costs nothing.
