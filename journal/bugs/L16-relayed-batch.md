# L16: A relayed batch from a lost history passed the fence

**Found by** the review of 0b1e928.

**How it showed.** One region relayed another's write, and both lost their disks. The batch came late, after the third had said that it lacked the write. It then showed there, and the origin gave nil to its token.
The first page of a table's copy could do the same.

**Cause.** The fence refused only the origin's own batches, and knew them by their epoch, which a fast clock can put beyond any fence.

**Fix.** Every batch names the receiver's latest fence, as the sender last heard it, and the state machine refuses any other. So one rule stops live and relayed batches alike, and also one that a former
leader submitted. A fence likewise interrupts any copy, which a new transfer must continue.

**Tests.** `TestARelayedBatchFromALostHistoryIsFencedOff`, `TestABatchFromALostHistoryIsFencedOff`, `TestAPageFromALostHistoryIsFencedOff` and `TestAFenceInterruptsACopy`.

**Cost.** Eight bytes a batch. After each fence the stream is sent again from where it stood, and a copy under way takes a new checkpoint, or starts again if the origin's epoch has changed by then.
