# F1s: A strong extension held up writes for as long as a cut lasted

**Found by** an independent test of the core. The fix of [F1](F1-extended-key-destroyed.md) caused it.

**How it showed.** A second cut began 0.7 s into a heal. `ap` then refused weaker writes to 200 expired keys of 200, until the next heal.

**Cause.** Its agreed state had strong extensions that it could not publish, since they depended on writes beyond the cut. It kept
the keys for them, even once they had run out too.

**Fix.** An extension that has run out holds nothing up.

**What stays** (F1r). Until then the writes are refused: the region knows that the key is alive, and to fill it would destroy it.

**Cost.** None.

**Test.** `TestAStrongExtensionThatHasRunOutHoldsUpNoWriteInACut`.
