# X20: In a cut, a follower of a refilled stream cannot get past its first entry

**Open. Found by** an independent test of expiry, on real processes.

**How it shows.** A stream has entries from all four logs, over 10 s apart. It expires while a region is cut off, and gets three more. `XFOLLOW … COUNT 1` gives the first, and then `BEHIND` at every try, from the node that gave the cursor.
If the stream was deleted and did not expire, the follower gets all three.

**Cause,** from reading the code. The cursor's eleven times need 274 bits, and its text has 272. `FitText` then rounds the reach up, and raises `Skipped` to the last position.
So the entry that was just given counts as one that was skipped and has returned. That should last until the hidden entries are destroyed, which waits for the heal.

**Why it is open.** No fix was tried. The cursor could keep one exact `Skipped` time and give up precision in its reaches, or the call could go on past `COUNT` until the cursor fits.

**Test.** `TestAFollowerPagesThroughAStreamThatWasRefilledInACut`, which is expected to fail.
