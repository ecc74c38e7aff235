# K88: After a release, new writes stayed hidden until a token needed them

**Found by** an independent test of the tools. 288c6e3 hides them too.

**How it showed.** After `tidemark release`, the region's new writes did not show abroad until some request's token named them. `status` went on advising `release`,
though it and the command's help say that a release ends the wait.

**Cause.** A release only made the shard count as stopped, and a frontier passes [a stopped shard](../stopped-shards.md) just as far as some request needs.
Eventual reads, bare reads and clients who stay abroad need nothing. Every test of a release carried a token across. And no report told `status` of a release.

**Fix.** While a release is in force, its shard sets no bound on the frontier or on a leap (`allows` in `frontier/stopped.go`). That is as safe as passing it on demand:
no replica takes the frontier's word for its own shard. Each replica reports the releases that are in force for it, and `status` advises one only for the shards that are still awaited.

| option | verdict |
| --- | --- |
| Count all the region's writes as needed | Reasoned. That would also pass any shard that has stopped abroad, which nobody has released |
| Have `status` read the releases from the map | The map keeps those that have ended, so a shard that stopped again would seem released |

For the same reason, a node that has heard nothing of a shard since it started passes it only on demand.
So does the shard's own region, for the writes that come in: a release concerns only the stream that leaves.

**Tests.** `TestWritesShowAbroadAfterAReleaseThoughNoTokenNeedsThem` and `TestStatusAdvisesAReleaseOnlyForShardsThatAreStillAwaited`.

**Cost.** The stated price of a release is now always paid: whoever reads the region's new writes abroad is refused on the released shard's keys.
