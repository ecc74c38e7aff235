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
| Never put a value back (built) | The region waits, in the few cases where its value can neither return nor be ignored |

**Fix.** Each cell of a lost record is settled by itself (`agreed/writeoff.go`). Increments and entries are annulled as before, which hides no other write. A value or a deletion:

- is ignored if the agreed cell already has a later one;
- comes back, and marks its key, if nothing can have repeated it. That is so if every write with an id to the key took effect, none of them wrote that cell, and the list is not [in doubt](L18s-list-of-keys-lost.md).
  The stamps that show this are all the strong log's, whose clock never goes back between foundings;
- is otherwise *contested*. The log's clock passes its stamp, and the vetting waits until a strong write has replaced it and both other regions show that.

So a lost value takes effect once, or under a later write that a client really made.

An annulment may be a tombstone, and must not be collected before the write that it annuls has come. It is stamped after that write whatever the wall clocks say,
since the request to settle brings the struck region's hybrid clock with it (`TestAnAnnulmentIsNotCollectedBeforeItsWriteHasCome`).

**Tests.** `TestALostValueFromAFastClockDoesNotUndoAWeakerWrite`, `TestAStruckRegionBringsBackNoFieldThatWasDeleted` and `TestALostEntryIsAnnulledThoughItComesWithARemoval` show the first three, and `TestALostResetOfACountDoesNotFollowItsRefusedRepeat` the last.
`TestAStruckRegionBringsBackNoValueWhoseRepeatWasRefused` ends the wait by a write, and `TestAStruckRegionWithAContestedValueCanBeEmptied` takes the other way out. The mutants are `write-off-value`, `-field`, `-refused` and `-entry`.

**Cost.** While a value is contested, the region exchanges no writes and serves no strong request in that shard, with no limit of time. `status` says so, and the leader's log names the keys.
That takes a real loss, and then a write with an id to the key whose condition failed, a fast clock, or a second start in doubt. The other regions go on as they did while it was away.
A region with a write to annul also stays apart for as long as either other region is away, even if that is struck in turn. The third would not have the annulment, and could return to show the write beside its repeat.
No cell has the origin of a value put back any more.
