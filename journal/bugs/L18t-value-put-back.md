# L18t, A45 to A47: An annulled value undid other writes, and a removal shielded an entry

**Found by** the author of [A28](A28-struck-region-and-ids.md)'s fix, by reading (L18t), and by a tester who attacked that fix on real processes (A45 to A47).

**How they showed.** Each time the strong log had lost a write that only a struck region had, and that region returned.

- **L18t.** The lost `SET` was stamped by a fast clock. Its repeat was overwritten by a causal write, and the annulment brought the repeat's value back over that.
- **A45.** A cart was emptied by a causal `DEL`, and the annulment of a lost `HSET` or `HDEL` put the old field back. No clock was wrong.
- **A46.** A lost `XADD` shared its publication with a `DEL`, and came back beside its repeat.
- **A47.** A lost `SET IFEQ` had reset a count. It came back after its repeat had been told that the condition failed, and took the stock to -7.

**Cause.** A value was annulled by writing the agreed one again, just above the lost write's stamp. That beats every write with an earlier stamp, and a retraction of either
value, also where the agreed state has seen none of them. For A46 and A47, a record with a removal in it was taken for one write, and no value in it was annulled.

| option | verdict |
| --- | --- |
| Keep the lost stamp out of the order of values | Merging would not be associative. A table that has merged the lost value has already dropped what that replaced |
| Gather the weaker writes first, and put back the latest | A retraction bears an old stamp, and can be made at any time afterwards. The struck region's unsent writes would show before their past |
| Annul only increments and entries, and wait for a value's key to be written again | Built, and passed these cases. But it took four kinds of listing, offers from both other regions, and a new state of a count, and its author could name three more ways in which it might be wrong |
| Annul nothing (built) | One rule, and no change to how cells merge |

**Fix.** A lost write that may have been repeated is never let out of its region, which stays apart until it is emptied ([A28](A28-struck-region-and-ids.md)).

**Tests.** `TestALostValueFromAFastClockDoesNotUndoAWeakerWrite`, `TestAStruckRegionBringsBackNoFieldThatWasDeleted`, `TestALostEntryIsContestedThoughItComesWithARemoval` and `TestALostResetOfACountDoesNotFollowItsRefusedRepeat` show the four.
The mutant is `write-off-contest`. The scripts of A28 that expected an annulment now expect the wait, and three that tested only annulments went with them.

**Cost.** An operator must empty the region, which gives up all that only it has. That takes a real loss in the strong log, and a write with an id to the same key. These bugs were never in a release.
