# A29: hidden writes beyond the window stop strong writes with ids after a founding (open)

**Found by** a tester who attacked the fix of A26, on real processes.

**How it shows.** As [A26](A26-many-hidden-writes.md), with 12 MB of writes to the healthy shard. Its strong writes with ids got `NOQUORUM` in all three regions, until the stopped shard came back or the disks were trusted. Nothing was lost.

**Cause.** A region is sent only a window of the writes that it cannot yet show. So its stream never reaches the account, and the index is never asked.

**Left to try.** To leave the writes up to an account out of the window, as those before a leap are. It was found too late to be tried. `status` now says that a stopped shard can be the cause.

**Test.** `TestHiddenWritesBeyondTheWindowStopNoCheckoutWithAnID`, which is expected to fail.
