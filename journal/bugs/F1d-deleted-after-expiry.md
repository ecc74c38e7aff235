# F1d: What was deleted after it had expired came back

**Found by** an independent test of the core. The fix of [F1](F1-extended-key-destroyed.md) caused it.

**How it showed.** In a cut, a session with `role admin` expired, and its user logged out with `DEL`, which answered 0. An increment
from the other side then cancelled the deadline, and the role was back for good. An extension from there did the same.

**Cause.** Every write that did not fill an expired key was dropped, removals too.

**Options.**

| option | what was wrong with it |
| --- | --- |
| Record only that a new life began, and sweep later | It misses cells whose origin never knew of the deadline, and the seen part of a running total. An extension still undoes the logout. An `HDEL` would take every field |
| Refuse the removal until every region has been heard | Nobody could log out in a cut (P10) |
| Take what the command names | Chosen. It is what the command would have done a moment earlier, and what P22 and P30 ask |

**Fix** (version 4). `writeToGone` answers as for a missing key, and then applies an unconditional removal to the hidden cells. One that
finds nothing live there writes nothing. `GETDEL` is not such a removal: its caller would never get the value that it took.

So a `DEL` that answers 0 can remove a key that was extended across a cut. That cannot be helped, and nobody loses by it:
its caller asked for the key to be gone, and was told that it is.

The first form also changed what `EXPIRE key 0` does in a log of version 3, which the fixtures caught.

**Cost.** A removal from an expired key is a write again, once.

**Tests.** `TestWhatIsDeletedAfterItHasExpiredStaysGone`, `TestARemovalFromAnExpiredKeyTakesWhatItNamesAndNoMore`, and a new rule in
`TestDeletionAndExpiryKeepTheirRulesInAnyOrderOfDelivery`. `TestAWriteThatChangesNothingSparesAKeyThatWasExtendedAcrossACut` demanded the bug
of `DEL`. It has `GETDEL` in that place, and the second test above demands the opposite of `DEL`.

**A gap in the fix,** found by an independent test of it. A key that was made after such a `DEL` got the deleted key's extension, and went by it. The `DEL` now
counts as removing the deadline, as an earlier one does (`TestAKeyThatIsMadeAfterTheDeletionOfAnExpiredOneIgnoresAnEarlierExtension`).
