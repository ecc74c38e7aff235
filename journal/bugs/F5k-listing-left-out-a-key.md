# F5k: The feed's listing left out a key that had leftovers

**Found by** an independent test of the clients. The fix of [F7](F7-overdue-reads.md) caused it, so no release has it.

**How it showed.** `ap` added to 40 counts just before they expired, and `us` set them again just after, with a new lifetime.
A new reader of `CHANGES` was given none of them, though its cursors said that it had everything.

**Cause.** A step through the stored keys leaves those that are overdue or have leftovers to its caller. `SCAN` settles them, and the feed dropped them.
Nothing else sweeps a key whose deadline is running, so no later change made up for it.

**Fix.** The feed lists such a key as it is stored. Its reader reads the key anyway, which settles it, and must already allow for finding it gone.
To settle it in the step, as `SCAN` does, would only make the feed wait for other regions.

**Cost.** None.

**Test.** `TestAFeedListsAKeyThatHasLeftovers`.
