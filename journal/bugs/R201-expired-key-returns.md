# R201: A redo brings back a key that has expired

**Open in part. Found by** an independent test of the [traces](../traces.md), on real processes.

**How it shows.** A region goes on from snapshots that lack a `SET` of a session. Another region ends the session with `EXPIRE`. When the first region's own disks return, so does the session, with no TTL.
Lost fields, members and increments do the same.

**Cause.** A trace was filed only for a value that was set after the hole began. A deadline that was chosen since left none.

**Fix.** A key's tombstone says which deadline ended it. If that was the key's last lease, a trace keeps when it was chosen. A redo skips a key whose lost writes were all made before then.
After a cut the deadline would have taken each of them, since none can have known of it or of a later choice. So nothing is left out that a merge would have kept. It needs version 6, as holes do.

**What failed.** The first build looked only at the trace. On real processes 8 of 12 keys still returned, since their tombstones had not been collected yet. The redo now reads those too.

**Cost.** One more trace for each such key, out of the allowance for values, and up to two more reads for each key that is redone.

**What stays.**

- A key that was added to after its `EXPIRE`. The tombstone does not say whether that later lease was an addition or a rival `PERSIST`, which would have kept the lost writes. To drop one wrongly is the worse error.
- A key that has expired and is not yet reclaimed, since a rival extension may still arrive, and would keep the lost writes.
- By reading the code: a key with a lost write that was made after the deadline was chosen, lost fields and increments beneath a later `SET` with a TTL, and whatever is past the traces' bounds.

**Tests.** `TestWritesThatComeBackYieldToALaterDeadlineThatHasPassed`, with the mutants that start with `trace-expiry`. `TestAWriteThatComesBackYieldsToADeadlineThoughItsKeyWasAddedToSince` and `TestWritesThatComeBackYieldToADeadlineWhoseKeyIsNotYetReclaimed` are expected to fail.
