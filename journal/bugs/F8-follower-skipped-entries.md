# F8: `XFOLLOW` passed over entries after a loss

**Found by** fresh seeds of the simulator, 22 in 10,000, and by an independent test on real processes.

**How it showed.** A follower never got an entry that `XRANGE` had.

| what happened | why the entry lay behind the cursor |
| --- | --- |
| A region lost its disks with an `XDEL`, `XTRIM` or `DEL` unsent, or a purge gave up a strong one. | The cursor had passed the tombstone. |
| A cursor's whole epoch, or a strong entry, was lost with the fast clock that stamped it. | New entries were stamped earlier. |
| An entry was added while a restore ran. | The rest of the restored ones have older ids. |
| Two regions lost their disks, and an entry survived only in the strong log. This one was found while mending the others. | A new entry was given before the sweep brought it back. |

**Cause.** A position was taken to rest only on its own origin's entries ([following](../following.md#after-a-loss)). It rests on every write to the key. And a copy that did not know the cursor's epoch went on from the position.

**Fix.** From version 4 a cursor has its key's vector, as its reach into each stream, with the epoch and its number. A copy that cannot show all of that to have been kept starts the cursor again (`evaluate/follow_epochs.go`).
Strong writes need no lineage of their own, since they come by publications, which are in the streams. A cursor from another cluster has unknown epochs, so it starts again too.
A thread's row notes its last restored entry and the write that brought it. Beside an open gap, `XFOLLOW` waits for its key to be published, as a request whose token spans the gap does.

A cursor has only 48 bytes, and seven timestamps do not fit. So a position moves on to its reach wherever that region has no more entries, and otherwise the reach is stored as a rounded distance.

| option | verdict |
| --- | --- |
| Start again after any recovery in the shard | Every power cut would replay every stream. |
| Pass a tombstone only once another region has it | It stops followers in a cut, and two regions can lose their disks. |
| Keep a digest of what was given, and compare it after a recovery | Any trim breaks the match. |
| One rounded time for all regions | It passes a region that is down, so each outage would look like a loss. |
| Wait for an unknown epoch only if the stream is fenced | Built first. `trust-disks` in a cut fences nothing, and a follower that crossed the cut started again each time, in about 5 of 150 seeds. The epoch's number tells a later one from a rival. |

**Cost.** After a loss the follower gets the whole stream again, where a lost entry used to cost no repeat. Nothing says whether the lost writes had a removal. That can also happen with no loss:
the rounding adds up to 0.4% of how far a paging follower is behind, and in about 2 of 150 seeds a region crashed within that. A claim of strays restarts every cursor in its shard.
A cursor has 64 characters in place of 62, and a restored thread's row about 16 more bytes. A follower that a restore has overtaken reads the restored entries' rows again after each page.
`COUNT` does not stop among entries that were added during a restore. While a gap is open and the strong log is out of reach, `XFOLLOW` of a key that was written since can get `NOQUORUM`, even as an eventual read.

**What is left.** An entry whose removal was lost is given only once the loss is known: when its region has recovered, or is struck. Until then no region gives it to that cursor, and afterwards the cursor gets `LOSTPLACE`, and the whole stream in order.
So no cursor gets it after a later entry (`TestAFollowerGetsNoEntryAfterALaterOneWhileItsRemovalIsBeingLost`). A cursor from version 3 does not say which removals it has passed, so it is protected only from its next call at version 4.

**Tests.** `sim/followers_loss_test.go` and `evaluate/follow_loss_test.go` have one for each row, with the mutants `follow-…`, and `TestARecoveryThatLosesNothingRepeatsNoEntry` guards the other side.
`TestAFollowerGetsTheEntriesThatAreStampedBehindALostOne`, and `TestACursorStartsAgainOnceAfterALoss` in place of `TestACursorGoesBackOnceToTheStartOfALaterEpoch`, now demand the whole stream again, once. So does `TestTheProgramRestoresIntoALargerCluster`, of the old cluster's cursor.
The seeds' oracle allows repeats once an epoch has ended. Once copies have been destroyed it lets a skipped entry come later, but demands it by the end.
