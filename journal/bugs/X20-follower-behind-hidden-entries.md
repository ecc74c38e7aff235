# X20: In a cut, a follower of a refilled stream could not get past its first entry

**Found by** an independent test of expiry, on real processes. One case is still open.

**How it showed.** A stream has entries from all four logs, over 10 s apart. It expires while a region is cut off, and gets three more. `XFOLLOW … COUNT 1` gives the first, and then `BEHIND` at every try, from the node that gave the cursor.
If the stream was deleted and did not expire, the follower gets all three.

**Cause.** The cursor's eleven times need 274 bits, and its text has 272. `FitText` then rounds the reach up, and raises `Skipped` to the last position.
So the entry that was just given counts as one that was skipped and has returned. That should last until the hidden entries are destroyed, which waits for the heal.

**Fix** (every version). A note of skipped entries need not be exact. Any time will do that is before its origin's first shown entry, which the key's leases give. So each note is raised to another of the cursor's times, where it takes 9 bits
and not 35 or more. That is also tried together with the gathering of the positions, which used to be given up if the notes did not fit beside it.

**What stays.** Three gaps of many hours each still need more than 272 bits, if all four logs have hidden entries. With random pauses of up to a day, 2 followers in 2,000 met that. It takes a cut that lasts as long, since the hidden entries are otherwise destroyed.
Four exact positions alone can fill the text, so no packing ends this. A short hash of the key's cover, in place of the notes, would. It could miss a return by chance, and was not built.

**Tests.** `TestAFollowerPagesThroughAStreamThatWasRefilledInACut` and `TestAFollowerPagesThroughARefilledStreamWhoseEntriesAreMinutesApart`. `TestAFollowerPagesThroughARefilledStreamWhoseEntriesAreDaysApart` is expected to fail.
