# R20: Some writes stay lost though their disks return

**Open. Found by** a reading of the fix of [R1](R1-own-disks-return.md), and shown in the simulator. It has not been run on real processes.

**How it shows.** A region goes on from snapshots that lack some of its writes, and then gets its own disks back. Nobody has given those writes up, but three kinds stay out.

| the write | the cause |
| --- | --- |
| Any, if the disks return one at a time, or beside a disk from the later history | They join that history and are only set aside, so no [redo](../holes.md#bringing-the-writes-back) begins. |
| An increment with an id, if the disks return after the ids' window and the region has added to that cell since | Nothing can then show that it was not repeated. |
| An extension of a TTL, if the key has expired meanwhile | The key's tombstones are gone, so that looks like a `DEL`. |

**Why it is open.** No fix was built. To keep the ids of that one window for longer would mend the second.

**Tests.** `TestWritesComeBackWithDisksThatDoNotAllReturnTogether`, `TestAnIncrementWithAnIDComesBackAfterItsWindow` and `TestAnExtensionThatComesBackRevivesItsKey`, which are expected to fail.
