# F39: redis-py can split one key's pipelined writes between two nodes

What stays of this is [an assumption](../assumptions.md), and its test is marked with `known.Limit`.

**Found by** an independent test of the clients, by reading.

**How it shows.** Threads share a cluster client, whose route to a shard is out of date. One thread refreshes the routes while another is routing `SET k first; SET k second`.
Both writes get `OK`, and `k` ends as `first`.

**Cause.** The library looks up the node of each command by itself, and holds no lock between two. Bare commands keep their order only within a connection.

**Why no node can mend it.** Each of the two nodes gets an ordinary write on an ordinary connection, with nothing to say which came first.

| option | why not |
| --- | --- |
| Let only the leader take a bare write, and have the others say `MOVED` | The library resends the first after the second has run, so it would always win. And any node must take any key (P46) |
| Advertise routes that do not follow elections | They must still change when a node dies or returns, and most commands would take another hop |
| Have the manual's code hold the library's lock through a pipeline | It is private, and all threads would then take turns. A client for each thread needs no such code |

**Test.** `TestAPipelineKeepsItsOrderThoughAnotherThreadRefreshesTheRoutes` is marked as a known bug. It makes the route old and times the refresh itself, since the window is short.
