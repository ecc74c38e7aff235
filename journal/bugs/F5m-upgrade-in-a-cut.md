# F5m: An upgrade in a cut brought expired hashes back

**Found by** an independent test of the operator's tools. The fix of [F5](F5-lives-of-a-key.md) caused it.

**How it showed.** At version 3, 60 hashes expired on one side of a cut, and the other then sent each an `HDEL`. `upgrade` was finished before
the third region had those writes. About 20 of the hashes came back, for good.

**Cause.** A merge follows the version of its own log. Version 4 lets any later write cancel a deadline, and version 3 only a live one.

**Fix.** `upgrade` makes no version active while a region is behind.

**What that left.** Some writes are always in flight. An independent test of the fix showed it with no fault, and lifetimes of 5 ms. To go by the version of each write would need that in its cells, and version 3's
`HDEL` leaves just the tombstone that a write and its removal do.

Since this release runs no version below 4, it makes that step only after a stop of the whole cluster, perhaps with a backlog.

**Second fix.** Each log of such a cluster keeps [a changeover](../versions.md#the-changeover). A write from before that time cancels a deadline only if a merge finds it live.

**Cost.** An upgrade waits for a cut to heal. A cluster that came this way has 16 more bytes in each checkpoint's header.

**Tests.** `TestNoVersionBecomesActiveBesideABacklog`, `TestAKeyThatExpiredAtTheThirdVersionIsGoneToTheFourth`, and on real processes of both releases
`TestAHashThatExpiredAtVersion3StaysGoneThoughAnHDELWasOnItsWay`.
