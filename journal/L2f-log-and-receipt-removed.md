# L2f: a write-ahead log that is removed together with its receipt leaves a hole in the store (open)

**How it shows.** As [L2e](L2e-log-and-receipt.md), with both files removed. The store opens with the writes before and after that log's.

**Cause.** That is just what the removal of a log that has been flushed leaves. Pebble replays whichever logs it finds.

**Open.** L2e's fix needs the file to be there, and no other was tried. Sequence numbers do not show the gap, since an ingested table takes some without a record.
Each receipt could name the log before it, but only the manifest says whether that one is still needed, and Pebble does not export its reader.
A lead: every rightful removal passes through `receiptFS`, which could first record how far logs have been given up. A folder that is copied while in use must still not count as damaged.

**Test.** `TestALogThatIsRemovedWithItsReceiptLeavesNoHole`, marked as known to fail.
