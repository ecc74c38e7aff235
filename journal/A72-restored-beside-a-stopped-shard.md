# A72: A region that is restored beside a shard that has stopped in another refuses on healthy shards too (open)

**Found by** a tester who attacked the fix of [L5i](L5i-two-regions-back-into-a-restore.md), in the simulator. It is older than that fix.

**How it shows.** Two machines of one shard were down in `us`. `ap` went back to snapshots, and copied the tables of its healthy shards. Thirty seconds later those still refused every request.

**Cause, as far as it was traced.** `ap`'s part of the stopped shard cannot recover, since `us` cannot answer for it. So `ap`'s frontier does not move at all, and a copied table waits for the past on which its rows depend.
A frontier passes a stopped shard only for other regions' writes. Here the shard may also lack `ap`'s own, which only `us` would have.

**Why it is open.** It was found too late for a change to the frontier to be tested, and none was tried. Nothing is lost or wrong, and it ends when that shard is back.

**Test.** `TestARegionThatIsRestoredBesideAStoppedShardServesItsOthers`, which is expected to fail.
