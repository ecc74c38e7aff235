# A6: A second restore stopped a shard

**Found by** the review of 0b1e928.

**How it showed.** A region recovered without one unshipped write, and was then given the disks that had it. Either its shard stayed in repair for ever,
or both other regions merged its whole table and refused even eventual reads meanwhile. No clock was wrong.

**Cause.** The region counted the write as a stray, which the others must copy from it. With a stray it could not copy afresh, and with tombstones gone it could not merge.

**Fix.** The write was given up, and [the stream's lineage](L1a-streams-given-up.md) says so. The region copies afresh, and the others do nothing.

**Tests.** `TestARegionRecoversOnDisksFromBeforeItsLastRecovery`, `TestDisksFromBeforeARecoveryCostTheOtherRegionsNothing` and `TestARegionThatIsRestoredTwiceComesToServe`.

**Cost.** One copy of the table, by the restored region.
