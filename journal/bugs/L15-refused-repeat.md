# L15: the Go client said that a write in doubt never took effect

**Found by** the review of 0b1e928.

**How it showed.** After `ErrUnknown` a caller repeated the write with `Session.Once`, as told. The repeat was refused with `ErrNoQuorum`, which promises that the write never took effect.

**Cause.** Doubt lived in one call.

**Fix.** The ids that a client makes up carry a mark, and a caller can have one only from an `ErrUnknown`. Those of the caller's own making are remembered once they end in doubt, [at first for only 15 minutes](L15a-doubt-forgotten.md).
A refused repeat of either is `ErrUnknown`, and still matches its refusal. No client can know what became of a caller's id in another process, and `Session.Once` says so.

**Tests.** `TestARefusedRepeatLeavesTheWriteInDoubt` and `TestARefusedRepeatOfTheCallersOwnIDLeavesTheWriteInDoubt`, with the mutant `refused-repeat`.

**Cost.** Six bytes in each id, and some of a client's memory.
