# R2a: Other shards refuse the token of a write that a strike has given up

**Open. Found by** an independent test of the fix of [R2](R2-token-of-a-lost-write.md), on real processes. Version 5 served these tokens.

**How it shows.** A region of six machines loses power, and one shard loses its three disks. The operator strikes those, and the cluster is healthy.
The token of that shard's last write then gets `NOQUORUM` from the shards that only lost power. `status` asks for a strike of their machines too, which ends it and loses nothing more.

**Cause.** Every shard is silent at the token's time, and only the struck shards have settled their [holes](../holes.md).

**Why it is open.** A token does not say which shard its write was in. The others could serve it whenever some shard's loss had been accepted, which was weighed and not built.
But a region that boots from snapshots, and has just one shard struck, would then answer the other shards' lost tokens with older values, which is R2 again.

**Test.** `TestATokenOfAWriteThatWasGivenUpIsServedByShardsThatOnlyLostPower`, which is expected to fail.
