# L12b: A newcomer that a lone voucher had let in was taken never to have voted

**Found by** a developer who was making or attacking a related fix.

**How it showed.** In a move beside a vacant slot, one voter went on alone with the newcomer. Both then lost their disks in a cut. The two old machines served at once, without a write that the other regions had.

**Cause.** An empty newcomer counts as having lost nothing if the best log shows that it never had a vote. That rests on every bootstrap needing a majority of that log's voters, which vouching alone does not.
An operator's word for the machine whose slot is vacant was also counted towards that majority.

**Fix.** A voucher can no longer go on with a newcomer alone: see [L12e](L12e-moved-alone.md).

**Tests.** `TestANewcomerThatALoneVoucherLetInMayHaveLostWrites` and `TestAWordForAVacantSlotHidesNoNewcomersVote`.

**Cost.** As there.
