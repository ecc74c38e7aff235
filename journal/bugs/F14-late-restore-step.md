# F14: A late step of a restore deleted live keys

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** One `IMPORT` of the deadline pass stalled in a proxy. The tool had another node do it, and succeeded. Clients persisted 60 hashes, and
deleted and restarted 60 counts. The held step then arrived, and 21 of those keys were gone.

**Cause.** The step looked at the key's cells for a later write. A `PERSIST` leaves a tombstone, which is collected, and an increment has no stamp where it looked.
By reading, the claim and the import of reservations had the same kind of fault. Only a `ONCE` id stopped their repeats, and ids are forgotten after 20 minutes.

**Fix.** From version 4, the regional log does not evaluate a deadline step if the key's vector is later than the start of that pass. The first delivery makes it so, and a vector never goes back. [F14e](F14e-restore-dropped-deadlines.md) has since narrowed that.
A step with an id also carries a limit, ten minutes ahead on the hybrid clock. The node checks it, and for reservations from version 4 so does the strong log. Cells were already safe: a tombstone stops them, and after its collection the horizon does.

| option, not built | against |
| --- | --- |
| Refuse deadlines too once a tombstone has been collected | That pass makes tombstones itself, for keys that are past their deadlines |
| End each restore with a command in every log | It adds state that a region's loss of disks would forget, and the released tool would not send it |
| A short limit on every step, which the restore waits out | A slow cluster would never finish a step, and a restore from fast clocks would wait for them |

**Tests.** `TestNoStepOfARestoreTakesEffectTwice` plays 400 seeds of writes and collections on four types. `TestAnOverdueImportBringsBackNoReservation` and `TestAStepWithAnIDIsRefusedOnceItIsOverdue` are for the limit.

**Cost.** Two comparisons for each weaker write. A tool that stands still for ten minutes within such a step fails the restore. A cluster that is still at version 3 keeps the fault of deadlines; a new one starts at version 4.
