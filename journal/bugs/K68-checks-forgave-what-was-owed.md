# K68: The checks forgave requests that were owed an answer

**Found by** an independent reading of the checks against the promises (K68 and K72).

| allowance | now |
| --- | --- |
| The standing check let 5% of the owed requests fail, and half of one shard's probes. | One fails the run, unless the checker itself stood still meanwhile. |
| In a plain cut it let 10% of a session's requests fail. | Likewise. |
| It let 1% of a calm run fail. | Likewise. |
| It excused every failure to connect, at any node. | Only within 2 s of that node's death or pause. |
| It excused every request to a node with a full disk. | Its weaker reads are owed (P44). |
| `verify` let any request fail within 3 s of any fault's start or end. | A weaker request that needs only its own region is owed throughout, unless a machine there is down (P10). |
| `verify` let strong requests fail everywhere while a cut drained. | Only in the region that returns (P19). |

**What that showed.** In `last-copy`, three writes to an expired key failed in the two sound regions. That is [F1r](F1r-lag-holds-up-expired-keys.md), so `verify` names that refusal, and gives it the 3 s.

Thirteen scenarios of the standing check ran under the new rule. `backlog` showed [K41](K41-refused-after-a-leap.md). `flap` (seed 17701) failed with 17 refusals in the round in which one node flaps.
Those that its report shows were at that node, just after its isolation ended, probably before it had heard a neighbour. Neither the node nor the check has been changed for that.

**What stays.** No promise gives a time for a failover, so the checks keep their own: 3 s in `verify`, and 5 s for strong requests in the standing check.
The 15 s of `TestBadDay` are those of P45. A reply may be 1.5 s late, because the client times it: on four saturated cores the latest was 1.25 s late.
Of the missing scenarios (K69), `release` was added. The list of promises links the tests that cover the others. The audits that are off where disks are destroyed,
and the simulator's gaps (K70, K71), were not worked on. Fresh seeds stay out of CI (K66), since one that failed now and then would block unrelated work.
[Testing](../../docs/testing.md#what-the-checks-excuse) lists all that stays, with the ground for each excuse.

**Tests.** `TestOneMissDoesNotHideAmongMany`, `TestOneMissInACutFailsTheRun`, `TestOneMissFailsACalmRun`, `TestAFaultExcusesOnlyWhatItMayRefuse`, `TestServiceDuringACut` and `TestAFailoverExcusesWeakerRequestsOnlyInItsRegion`.
