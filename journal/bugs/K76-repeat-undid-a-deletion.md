# K76: The repeat of a lost strong write undid the `DEL` that followed it

**Found by** reasoning, in [L18k](L18k-floor-passed-a-lost-write.md), and shown by an independent test of recoveries, on real processes.

**How it showed.** The strong log lost `ONCE a SET hold ann` and `DEL hold`, whose publications survived. 40 s later the repeat got `OK`, and the hold was back.

**Cause.** A lost write marks its key only when a request offers it. None did before the floor passed the tombstone and the regions collected it, and then nothing was left to offer.

**Fix.** After a loss, a region raises no floor and collects nothing until it has revealed all that the regions accounted for, and has gone through its queue of deletions.
It reads strongly each key whose tombstone has a strong write that the agreed state lacks. That marks the key, so the repeat does nothing and gets `UNKNOWN`. No log's command changed, so this holds at any version.

| option | verdict |
| --- | --- |
| Mark for tombstones below the floor too | Keys that were deleted in the ordinary way would refuse ids after any power cut |
| Keep the floor still for 20 minutes | Busy hashes and queues would fill with tombstones |
| Offer them before the floor moves (built) | It marks only what a request at that moment would have |

**Cost.** For 20 minutes after a strong log starts in doubt, each new regional leader reads its queue of deletions once before it collects.

**Test.** `TestARepeatDoesNotUndoTheDeletionOfALostWrite`, with the mutant `deleted-orphan`.
