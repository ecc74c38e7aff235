# X4: A busy key made an erasure end too soon, or never

**Found by** independent tests of expiry and of the operator's tools.

**How it showed.** A hash that was filled again every six seconds still had an expired secret in every node's files when `erase` said Done. And an expired set that got an `SREM` every
second kept `erase` waiting for as long as that went on, on every node.

**Cause.** An erasure counted seven rounds, one for each step that files a key under a later time. But marks did that too. And only a write with a lease posted a disposal,
so a key that removals kept busy was neither quiet nor disposed of.

**Fix** (version 6). A key is filed under the time from which it has had something to reclaim. Only the end of a disposal moves that, and the keeper stays the same. So one round
waits for the condition itself. The keeper posts a disposal for a busy key that has none. At version 5 the rounds allow for two marks, and a polled key still holds them up.

**What failed.** Between two disposals the time was first worked out from the deadlines that the key remembers. But writes forget those while a disposal is pending. So the end of one now posts the next.
The keeper cannot post for every key that is not quiet, either: the last write of most is their mark.

**Cost.** A key with a disposal is looked at in each of its keeper's passes, and not only when a step is due. Those passes are paced.

**Tests.** `TestAKeyThatIsPolledWithRemovalsHoldsUpNoErasure` and `TestAKeyStaysFiledUntilWhatItHidIsDestroyed`.
