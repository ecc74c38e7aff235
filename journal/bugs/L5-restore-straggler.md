# L5: a restore succeeded while a node lacked the data

**Found by** the review of 0b1e928.

**How it showed.** A node was cut off during a restore, which reported success. That node then denied every restored key, and just after the heal a strong `SET NX` there overwrote restored holds.

**Cause.** The restore waited for one replica of each shard in each region. But clients come with no tokens and the agreed state has no restored key, so nothing else keeps a replica that lags from answering.

**Fix.** The restore ends by asking every node for its own map, and waiting until each shard that it believes it holds has everything. It goes round again if it learns of a later map, so moves and new machines count too.
At first a node that refused the connection was excused, which was [L5a](L5a-refused-connection.md).
A machine that is off cannot be told from one that is paused, so the operator names it with `--stopped`.

**Tests.** `TestRestoreDoesNotSucceedWhileARunningNodeLacksIt` on real processes, and `TestARestoreWaitsForEveryNodeThatBelievesItHoldsAShard`, with the mutant `restore-stragglers`.

**Cost.** A restore does not end while any node is cut off, paused, or off and not named.
