# A1: a shard that stopped in one region refused clients of the other two

**Found by** the review of 0b1e928.

**How it showed.** A region went down machine by machine. A minute later 14 of 20 shards refused clients who had never left `eu` or `ap`,
and would have until `us` was rebuilt. `backup --without us` failed too.

**Cause.** The healthy regions' frontiers [passed a shard](../stopped-shards.md) that had stopped in `us`. Whoever then read a later write of `us`'s
held a token that might name the stopped shard's last writes, which nobody else had.

**Somebody must be refused.** Any key of the shard may have been written on the dead machines alone, by a client who then checks out. If the checkout is accepted, and
a reader in `eu` sees it, that reader must be refused the key. So either checkouts in the faulty region or clients in the healthy ones are refused. The promise is to the second.

The third machine cannot help. Whether the two that died had just acknowledged a write without it, or had not, its disk is the same. Only [a vacant slot](../lone-voter.md) rules the first out.
A shorter wait for that than 15 s would narrow the bug, and not end it. It would also make each short pause cost a vote.

**Fix.** A frontier passes a shard only if it has stopped in the frontier's own region. There is no exception for a region that is recovering, which had needed one twice:

- The sweep after a recovery waited for a past that may name the held-back writes. After 5 s it now publishes the whole agreed table instead.
- A copy of the faulty region's table has those writes. A region now copies the other one if it can. If it cannot, the copy waits, and `status` says so.

**Tests.** `TestARegionThatGoesDownMachineByMachineLeavesTheOthersWorking`, `TestAShardThatStopsInOneRegionRefusesNobodyWhoStaysInAnother`,
`TestARecoveryElsewherePassesNoShardThatHasStoppedInAThirdRegion` and `TestARegionThatDiedPiecemealCanBeLeftOut`.

**Cost,** which is known issue A1a. Nothing that the faulty region writes shows elsewhere, and a backup without that region lacks it.
The tests that demanded otherwise are in `heldback_test.go`, marked as known to fail, with the liveness oracle's former duties.
The oracle still demands every token that stays among the other two regions, unless shards have been stopped in two at once.

One run on a busy machine, with ten nodes a region and two of 20 shards stopped in `us`
(`go test -tags outages ./test/outages -v -run 'TestBlastRadius$/.*/killed=2' -wide 10`):

| requests | succeed |
| --- | --- |
| all of `shop`, on healthy shards | 99.75% of 27,913 |
| the stopped shards' keys, for clients who stay in `eu` or `ap`, at each level | 100% |
| causal and eventual requests at home, in all three regions; strong ones in `eu` and `ap` | 100% |
| a fresh token from `us`, abroad | **none** of 321 |
| `shop`'s strong writes in `us`: after the client's own write; with an older token | **none** of 15; **16%** of 31 |
| `shop`'s strong reads in `us` | 89% of 166 |

A shard that has stopped in two regions is passed in both, and that lifts the barrier. Strong writes can then depend on what the third region cannot show, and it refuses strong requests on those keys
(`TestAShardThatStopsInTwoRegionsRefusesNoStrongRequestInTheThird`, marked as known to fail).
