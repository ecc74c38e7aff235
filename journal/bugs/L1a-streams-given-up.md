# L1a: A region resumed on writes that had been given up

**Found by** a developer who was making or attacking a related fix.

**How it showed.** A region was restored from a snapshot of a history that had fast clocks, and that a later recovery had gone on without. Reads then missed
writes that both other regions held, in spite of their tokens. There were two relatives. A deposed leader's disk, if it was the best left, hid its successor's writes for good.
And a snapshot of *another* region could make a healthy one believe that it had forked, and stop.

**Cause.** A region took "my stream is closed as far as yours" for "I have all that you have". That holds only within one history. Counting the writes does not show
the difference either, since one too many and one too few count the same.

**Fix.** Each stream has a *lineage*: its last 32 epochs, where each ended, and whether the origin had then asked both other regions. Epochs are compared only for equality.
Within an epoch, two streams are compared by their last write up to a time, as Raft compares logs. A region that reconciles takes nothing from another before it has compared
with it, and gives nothing before it has compared with both. If it holds what was given up, it copies afresh and takes the source's streams for its own. `ONCE` ids go with the table.

| option | verdict |
| --- | --- |
| The later epoch wins, and the other stops | A clock decides |
| Discard any disks that missed a recovery | Loses unshipped writes whose only copy is a snapshot from before a mere power cut |
| Copy afresh when the counts differ | Misses equal counts, and drops the writes that a false `trust-disks` left with other regions |
| Lineage, and the last write (built) | Two regions that each gave up the other wait, and keep both |

**Tests.** `TestASnapshotWithFastClocksHidesNoWriteThatOtherRegionsHold`, all of `given_up_test.go`, and `TestWhichHistoryGaveUpWhich`.

**Cost.** A region that reconciles passes nothing on until both others have answered, so its last writes stay with it while a third region is away. Regions that recover
together take a round trip longer. A checkpoint's header grows by 50 bytes, and 17 for each epoch of each stream. Reports and batches changed. A region that went on by a
*false* `trust-disks`, from disks older than its last recovery, and then reboots before the heal, loses what it wrote meanwhile: nothing tells its disks from those above.
