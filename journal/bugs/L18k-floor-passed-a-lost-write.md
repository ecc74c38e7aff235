# L18k: The floor hid a strong write that the log had lost, and its repeat took effect

**Found by** a developer, with the simulator's seeds or storms.

**How it showed.** Storm 42098 of a844c18 with `old,two,small,aimed,repeats,skew` counted a strong increment twice. The strong log had lost it, and a region's snapshot had its publication.

**Cause.** An offer of such a write [marks its key](L18d-strong-write-without-id.md), unless the write is from before the floor, where it was taken to have been buried. But the floor rises with any deletion in the shard,
within seconds, and passes lost writes that no request has offered yet.

**Fix.** Only what has been deleted can have been buried. A value or an increment that stands marks its key whatever the floor.

**Test.** `TestALostWriteMarksItsKeyThoughTheFloorHasPassedIt`, on the state machine. The storm passes with this change.

**Cost.** None but that of the marks that were missed. A lost write that has since been deleted, from before the floor, left no mark until [K76](K76-repeat-undid-a-deletion.md).
