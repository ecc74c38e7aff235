# A72: A region that is restored beside a shard that has stopped in another refuses on healthy shards too

**Found by** a tester who attacked the fix of [L5i](L5i-two-regions-back-into-a-restore.md), in the simulator. It is older than that fix.

**How it shows.** Two machines of one shard were down in `us`. `ap` went back to snapshots, and copied the tables of its healthy shards. Thirty seconds later those still refused every request.

**The first guess.** `ap`'s part of the stopped shard cannot recover, since `us` cannot answer for it. So `ap`'s frontier does not move at all, and a copied table waits for the past on which its rows depend.
A frontier passes a stopped shard only for other regions' writes. Here the shard may also lack `ap`'s own, which only `us` would have.

**Cause.** That guess was wrong. The frontier does pass the stopped shard, but only as far as something says that it is needed. Requests said so, and a copied table never did.

**Fix.** A table that waits for its past tells the frontier, as a request does. It is three lines, and no rule changes: each replica still checks a token against its own streams.

**Test.** `TestARegionThatIsRestoredBesideAStoppedShardServesItsOthers`.
