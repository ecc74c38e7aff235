# K27: A purge with no table to copy waits (open)

**Found by** the developer of [the purge](L34-lost-write-out-of-order.md).

**How it shows.** `ap` is struck with a lost strong write. Before it has purged that, both other regions go back to disks that lack something which `ap` has trimmed from its streams. The shard waits in all three, and `status` says to empty `ap`.

**Cause.** The only copy of those older writes is `ap`'s table, into which the lost write has been merged.

**Why its keys cannot be mended.** Take two histories. In one `SET k a` is acknowledged, and in the other `SET k b`. In both it is trimmed, the lost strong `SET k c` replaces it, and the other regions go back to before all that.
No disk that is left tells the two apart. `c` must not show, since strong requests have been answered without it. So only an operator can give up the key's value, or find the later disks that have it.

| option for the other keys | verdict |
| --- | --- |
| Keep the lost writes, since the others have gone back too | The strong log need not have. A repeat that it acknowledged would count twice |
| Copy `ap`'s own table, less the keys of its unsent publications | That drops the other fields of those keys with nobody's word. The table also has the unsent weaker writes, and the rewrite needs one that shows what each of them would have found |
| Copy another region's, and then merge in `ap`'s other keys as strays | Sound, by reading. But it needs a filtered merge from a table that has been replaced, with a list of keys that has no bound, and a mistake in it brings back a lost write |

**The attempt.** The third was built in its simplest form. The purge copied a table that lacked what `ap` had trimmed, and took `ap`'s own rows as a merge does, less each cell that an unsent publication names.
`TestAPurgeWithNoTableToCopyEnds` then passed, so the other keys can be served.

But the streams then pass for whole, and the tainted keys are served too. After a causal `INCRBY n 10` and a lost strong `INCR n`, the first writer's token read `nil`, though `ap`'s table had that increment. So it was left out.
To keep the weaker part of such a cell does not do either, by reading: a lost `DEL` leaves its reset in that part. A fix needs a key that refuses in all three regions until an operator decides, which no table can yet hold.

The bug takes a real loss, a strike, and then the disks of two more regions, and the remedy keeps everything for `compare`.

**Tests.** `TestAPurgeWithNoTableToCopyEnds` is expected to fail. `TestAPurgeWithNoTableToCopyWaitsAndSaysSo` passes.
Any fix must pass `TestAPurgeWithNoTableToCopyDropsNoWeakerIncrementBesideALostOne`, which failed with the attempt.
