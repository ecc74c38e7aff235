# C9: requests that failed were not charged for their work

**Found by** the review of 0b1e928.

**How it showed.** A flood of `HMGET`s whose replies were too large, or of `HINCRBY`s of a field of 1 MiB, kept a node from other users' writes for seconds.

**Cause.** The read was charged for its short error. A write was priced by its own size, and not by what it had to read.

**Fix.** The read is charged its estimate. A write is charged for its key's value, and for the large fields that it may name. A key's head
keeps the total size of its elements of over 16 KiB, so a large cart of small counts pays nothing more.

**Tests.** `TestAnHMGETThatIsTooLargeIsRationed`, and `TestWritesThatFailOnALargeValueAreRationed`, which was seen to fail without the fix.
On a real secure cluster, another user's longest waits were 0.2 and 0.4 s.

**Cost.** A collection's head has one more number. Writes to the small fields of a cart that also has large ones are rationed as if they named those.
