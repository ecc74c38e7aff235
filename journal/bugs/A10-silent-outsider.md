# A10: One unrelated dead machine blocked recovery while a region was away

**Found by** the review of 0b1e928.

**How it showed.** With `ap` away and a machine of `us` dead that held nothing, a restart beside a dead member waited for that machine.

**Cause.** Any silent machine of the region might have known that the shard had moved.

**Fix.** It cannot have moved without a proven member that has stayed up, so there is no wait if there is no doubt and most of the region is heard.

**Test.** `TestADeadMachineThatHoldsNothingStopsNoShardWhileAnotherRegionIsAway`. Its second case, a *reboot* beside a long-dead machine, also stops the strong log, and so waits for [another reason](L12-lone-voucher.md).
