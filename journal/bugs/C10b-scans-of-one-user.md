# C10b: one user's scans kept out all others'

**Found by** a developer who was making or attacking a related fix.

**How it showed.** In the simulator, one user asked for 300 steps of `SCAN` at once, and another user's one step got `OVERLOADED`.

**Cause.** The steps that wait for a node's two readers, and those that wait for a replica's checkpoint, each had one bound for all users.

**Fix.** As in [C10a](C10a-floods-are-not-shared-by-user.md), a user may have what one could before, the next half as much, and all together twice. Users take turns at the readers.
When a replica has too many bookmarks, whoever has most loses one. A flood of new scans could otherwise send a slow one back to the start of its shard for ever.

**Tests.** `TestOneUsersScansKeepOutNoOthers` and `TestOneUsersAbandonedScansLeaveAnotherItsBookmark`, which failed without the fix.

**Cost.** With several users, twice as many steps may wait.
