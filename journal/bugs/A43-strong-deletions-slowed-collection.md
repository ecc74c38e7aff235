# A43: a few strong deletions capped a shard's collection of tombstones

**Found by** a tester of the core, on real processes.

**How it showed.** With no fault, 50 holds a second were released strongly, while causal clients removed about 2,500 fields a second from another key of the shard.
Each region collected 1,200 to 1,400 tombstones a second. After 90 s an `HSET` on that cart of 1,000 fields was refused.

**Cause.** A round is 96 tombstones, and one was in flight at a time. If any of them haunted the agreed state, as every strong deletion's does, the round waited for a trip through the strong log.

**Fix** (`replica/collect.go`). While a burial is in flight, a scout looks at one more round in each tick and starts its burial too, up to 4,096 tombstones ahead.
The rule for collecting is unchanged: the oldest graves are looked at again before they are dropped.

| option | verdict |
| --- | --- |
| Larger rounds | Each is one event on nine replicas, and the rate would still fall with the distance between regions |
| Gather haunted graves over several ticks, for one burial | They could be outdated by the time it was sent, which [once reset a count](../tombstones.md) |

**Test.** `TestAFewStrongDeletionsDoNotSlowCollection`, which collected half of its tombstones without the fix.

**Cost.** A grave behind a haunted one is looked at twice. Up to about 44 burials of a shard may be in flight from each region, not one.
