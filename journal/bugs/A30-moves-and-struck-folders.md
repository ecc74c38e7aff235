# A30: ordinary moves were suspected of using up the `struck-N` folders (not a bug)

**Found by** a tester of operations, as a lead.

**The suspicion.** A node keeps at most eight `struck-N` folders. If ordinary moves made them, those could end in a refusal or an erasure.

**What was found.** They make none. A copy that has moved away is set aside only if it is damaged, or if its log was founded again without it ([L1m](L1m-map-given-up.md)), when it may hold the only copy of a write.
No folder was made by some hundreds of drains in the simulator, many of them turned round half way or beside a restart or a reboot, nor by a run on real processes.
At the limit nothing is erased: the node keeps the copy where it is, and logs which folder to move. Only a machine that was struck waits for that, as [the guide](../../docs/troubleshooting.md#damaged-data) says.

**Test.** `TestOrdinaryMovesSetNothingAside` keeps it so. Nothing was changed.
