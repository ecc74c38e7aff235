# A11: A death beside a rebooting machine needed an operator

**Found by** the review of 0b1e928.

**How it showed.** One machine was away for over 15 s and lost its vote. A second died, and the first returned. The survivor had every write, and the shard waited for a strike.

**Cause.** The one that died might only have been cut off, and would go on believing that it was in every quorum.

**Fix.** The two go on, as a founding, and the register [tells the third](L12-lone-voucher.md) that it was left out. A voter also vouches while the slot is being filled, since the leader often proposes that just before it notices the death.

**Test.** `TestTwoMachinesThatHoldEveryWriteServe`.

**Cost.** It needs the strong log, so in a cut the wait stays.
