# V17: Requests with a long `TIMEOUT` that could not finish shut a node

**Found by** an independent test of the limits, on real processes.

**How it showed.** Forty strong `MGET`s with a `TIMEOUT` of a minute, sent as a cut began, had all of a node's causal requests refused, even after their client had gone. Writes to a stopped shard did the same to healthy shards.

**Cause.** All requests shared one limit. A throttle closes only on answers, and these had none. A hang-up ended only scans and `BLOCK`.

**Fix.** Each log of a shard, each level and each user may hold only so many times what is still free (`node/shares.go`). Once a client has hung up, its requests have only the default timeout.

**What failed.** At first a shard's strong and weaker requests were counted together. With few shards, the strong ones in a cut then used up each shard's share.

A test of the fix then found that requests which waited for a token used up their shard's third before their own cap of a half acted. So 11,000 reads of a hot key had everyone else refused there.
While they wait they now count only against that cap, their level and their user.

**Cost.** One shard can have about 11,000 strong requests in progress at a node, and as many weaker ones, where it could have 32,768. A client that closes only its sending half loses its long timeouts too.
A write that has already been given to a log keeps its place until its outcome is known or its time ends.

**Test.** `TestStrongRequestsInACutLeaveRoomForCausalOnes`, `TestWritesToAStoppedShardLeaveRoomForOtherShards`, `TestTokensFromAcrossACutLeaveRoomInTheirShard`, `TestOneUserLeavesRoomForAnother`, `TestALongTimeoutEndsWhenItsCallerLeaves` and `TestAStrongReadEndsWhenItsCallerLeaves`.
