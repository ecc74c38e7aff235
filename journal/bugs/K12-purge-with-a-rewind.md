# K12: A `DEL` that a struck region brought back missed a field

**Found by** reading the code, and shown by an independent test of recoveries, on real processes.

**How it showed.** `ap` put a hat in a cart, removed it by a strong write that a strike gave up, and deleted the cart. It also held a write of `us`'s that a recovery had given up.
After its purge, the `DEL`'s token read the hat in every region.

**Cause.** A [purge](L34-lost-write-out-of-order.md) rewrites each unsent record against the staged table. A copy that also rewinds a stream replayed nothing into that table, so the `DEL` found no hat.
It missed a third region's fields that the source lacked, too.

**Fix.** From version 4, such a copy gives the staged table each record's past before it rewrites it, from the streams that it keeps. Those rows are noted as ahead of the streams.
The table does not serve until its own stream has been revealed again, and that comes after all of them.

| option | verdict |
| --- | --- |
| Replay all that was revealed, as other copies do | Rows that no local write depends on would be served before their past |
| Take the tombstones from the old table | No bound on a record's size, and nothing for deadlines |
| Replay only the past of the region's own writes (built) | The existing rule for serving covers them |

**Cost.** Those records are merged twice, in a purge with a rewind only.

**Test.** `TestADeletionThatAPurgeBringsBackTakesFieldsThatItsSourceLacks`, with the mutant `purge-with-rewind`.
