# A64: a shard that was passed, and resumes in a cut, refuses clients who stayed (open)

**Found by** a developer, in a run of the standing check's `backlog` for [A8b](A8b-a-page-in-one-turn.md) (seed 169220).

**How it showed.** `eu-1` was killed just after `eu-2` had started again, so some of `eu`'s shards had no majority for two or three seconds. `eu` was cut off as `eu-1` came back.
Two of the six probed keys then refused causal requests of clients who had never left `eu`, until six seconds after the heal: 22 of 87 probes failed in the last four seconds of the cut. Nothing was lost or wrong.

**Cause.** A region's frontier [passes a shard that has stopped there](../stopped-shards.md), as far as some request needs. Whoever then reads another shard gets a token that may name writes which the stopped one never received.
It catches up within moments of resuming, unless a cut comes first. It must then refuse those tokens, since nothing in the region says which keys the missing writes were to.

**Why it must refuse.** In one history the seller in `eu` writes only the price. In another it first writes a key of the stopped shard, and then the price. `us` has the same disks in both, and its shopper the same token.
An answer for that key is right in the first, and in the second shows an effect without its cause.

**Attempt.** With no shard ever passed, the test passes. But then one stopped shard keeps all new writes of the other regions from showing on every shard of its region, cut or no cut, and
`TestAStoppedShardHoldsUpNoOther` fails. That is the commoner fault, so it was left out. Whether a cut will follow cannot be known when the shard is passed.
To give both, some other machine of the region would have to keep the stopped shard's streams. That was not built.
[In-sync sets](../in-sync-sets.md) let the test's shard go on alone and keep receiving, but they have been taken out.

**Test.** `TestAShardThatWasPassedServesItsOwnClientsIfItResumesInACut`, marked as known to fail.

The refusal used to say that the shard had stopped in another region, which misled here. It now says that the shard lacks that region's writes.
`status` says so too, and names the region.
