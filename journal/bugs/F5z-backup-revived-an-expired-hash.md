# F5z: At version 3, a backup held an expired hash with no deadline

**Found by** an independent test of the operator's tools. The fix of [F5](F5-lives-of-a-key.md) caused it.

**How it showed.** A hash expired on one side of a cut, and the other then sent it an `HDEL`. It was gone at every node, but a backup had it, for good.

**Cause.** A backup took any later write to cancel a deadline, live or not, as version 4 does. Version 3 counts only live ones, and its `HDEL` stamps its tombstone.

**Fix.** A backup keeps the table's verdict on what that holds. It judges only the writes that came after its image, by the rules of the table's version.

**Cost.** None.

**Test.** `TestPagesLeaveOutAKeyThatExpiredBeforeAnOlderVersionsRemoval`.
