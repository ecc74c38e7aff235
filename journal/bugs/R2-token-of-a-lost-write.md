# R2: A token that named a lost write was answered with the older value

**Found by** an independent test of recovery, on real processes.

**How it showed.** A region went on from snapshots that lacked only unsent writes. Causal and strong reads with the writer's token gave the older value in two regions, while `status` said `Healthy`.
A region's first hosts did the same in a cut, after their clones had served (K18).

**Cause.** A new epoch closes the times of whatever was lost, and a replica compared only times.

**Fix.** From version 6, a token gets `NOQUORUM` if its time lies [between two epochs of every shard](../holes.md#telling-such-a-token-from-an-innocent-one), until the writes are back or an operator gives them up.
`status` then asks for the earlier disks. After a strike with `--accept-loss` such tokens are served, as before.

**What failed.** The refusal was first `BEHIND`. The checker rightly objected: a client that has stayed in its region is promised never to get that.

**Cost.** See that page. `TestTheFencesOnAnUnprovenDiskCoverNoToken` now needs an operator's word, since its token names a lost publication.

**Tests.** `sim/holes_test.go`, `TestHostsThatReturnAfterTheirClonesHaveServedAnswerNoLaterToken`, which was expected to fail, and the mutants that start with `hole-`.
The simulator's operator also fails any run in which a token is refused so, though no disk was lost.

**A gap in the fix.** An independent test retried a refused token a few seconds later, and got the older value. A replica had one timer for its patience with all other shards,
which ran on for 10 s after any question. So a later request found it spent before its own question had left.
Each shard and stream now has its own, which runs only while that shard is being asked in vain. `TestATokenOfALostWriteIsRefusedSoonAfterAnother` shows it.
