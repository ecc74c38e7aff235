# X201: One count past 64 bits kept a whole backup from being restored

**Found by** an independent test of the fix of [X100](X100-count-wrapped-round.md), which brought it.

**How it showed.** Concurrent writes left a count in two parts, of which the later was out of range. `backup` and `restore --check` passed, and every `restore` failed with `ERR`.

**Cause.** A backup wrote that part as an increment, and a restore read increments in 64 bits. The backup also subtracted one part from the next in 64 bits, and stored a sum that was out of range whole, as its first part.

**Fix.** Parts are subtracted, and imported, in 128 bits. A first part that is out of range is an increment too, since as a value it would be a string that hides the other parts.
A count in one part is restored, or exported and imported, as the string that it reads as. That takes no increment, and nor did the count.

**Cost.** None.

**Test.** `TestCountsPast64BitsGoThroughABackupAndAnExport`.
