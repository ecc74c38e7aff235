# L32: A `DEL` while a table stood in garbled a large cart for good

**Found by** a tester of the core, on real processes.

**How it showed.** A region that had been cut off was copying its tables, and an old table stood in. A client there deleted a cart that had 200 fields in that table, and 1,100 more in the new one.
The region then lacked 64 acknowledged fields and showed 199 deleted ones, and `HGETALL` sent an array of the wrong length. A restart brought the fields back, but the wrong counts were on disk.

**Cause.** A record lends the names that `Scan` gives: they point into storage that its table reuses for the next key. The deletion took its names from the old table, and was merged into the new one too.
A merge copied every cell, but not the names. A record that is too large to pack kept them, and they changed under it.

**Fix.** A record copies each name that it keeps, as it does each cell. So `Merge` keeps none of its caller's memory, wherever that is from.

**Test.** `TestARecordKeepsNoNameThatAnotherTableLentIt`, with the mutant `borrowed-name`. The tester's script, which had failed four times in four, passed in its one run with the fix.

**Cost.** One small allocation for each new field or entry, which was not measured. No format changed. Counts that are already wrong on a disk are not mended.

**Relatives.** None was found. This is the only string that the store makes without copying. A temporary build overwrote each borrowed buffer as soon as its loan ended: a record's storage and room,
the state machines' scratch space and names, a proposed entry, and the words of a read that has been answered. It passed 240 of the simulator's seeds, and its scripts for tables that stand in.

A tester of the fix garbled a thread with `DEL` and a cart with `SET` in the same way on the old build. Both were right on the new.
