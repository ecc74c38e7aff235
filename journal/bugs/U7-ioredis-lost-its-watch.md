# U7: ioredis committed a transaction without its `WATCH` (partly open)

**Found by** an independent test of the clients, on real processes.

**How it showed.** With the manual's settings, a wallet of 100 ended at 70 after 80 had been spent. The plain client did that after it reconnected, and the cluster client whenever its routes changed.
Five pauses of a second lost 17 updates of 673. With no fault, `watch()` and `unwatch()` left the cluster client getting `CROSSSLOT` for ever.

**Cause.** ioredis does not tie a watch to a connection. It sends `MULTI` on whichever one is in use by then, and `UNWATCH`, which has no key, to any node.

**Why no node can tell.** Take two runs. In the first, a caller watches a key, its connection changes, and it sends its transaction. In the second, it gives up after the watch, and another caller in
that process sends the same transaction with no watch. Every node gets the same bytes in both, and ioredis repeats nothing on a new connection that a node could have planted on the old one.
The first must not commit and the second should. So a node can only refuse both, and only with an error, since a caller that never watched would take a nil for success.

**Fix.** Nodes refuse both where a watch is likely to have been lost, and only in a cluster to which ioredis has lately sent `WATCH`. Frames spread that word in two spare bits, from version 6,
so a node that restarts, or has never been sent a watch, knows too. Each ioredis connection then has one unwatched transaction refused after its node's restart or pause, a change of the shard's route,
or the end of a connection that was watching the slot.
The first three last for 3 s, since a single refusal still lost 4 updates of 2,502: a client can go to and fro while its routes settle. ioredis's routes no longer follow leaders, so a short pause moves none.
A `WATCH` that cannot join the ones held replaces them, and its `EXEC` answers nil. If the same key strays twice running, the client means it, and gets `CROSSSLOT`.
A test of the fix found that a second `watch()` after the reconnection hid the loss of the first. So a connection's first watched transaction after each such event now answers nil, unless one was already refused for it.
The manual no longer calls `watch()` safe, and gives code with `GETWATCH` and `ATOMIC`.

Eighteen loops of ioredis's own `watch()`, plain and cluster, ran on five nodes a region through five pauses and then three restarts. Version 5 lost 34 updates of 950, 11 of them in the pauses.
Three runs of this code lost none of 2,508, and had 17 to 22 transactions refused in each.

| option | verdict |
| --- | --- |
| Refuse every `WATCH` from ioredis | It is wholly safe, but stops programs that use a connection of their own and never reconnect |
| Refuse each connection's first unwatched transaction after any restart | It needs no word between nodes, but fails programs that have never watched |
| Keep the word in a file | The node that takes over a route may never have been sent a watch |
| Replicate each watch, and apply it to the same host's next transaction | It costs a write for each watch. Those that `UNWATCH` missed would abort other callers' transactions all the time |

**A second opinion found a way to ask the client.** The argument above is about one node. But if a route has moved and no connection has broken, the watch is still there, on the client's connection to the node that stood in.
`ASK` has ioredis send the transaction again on that very connection. So a node to which a route has just come answers the first step with `ASK`, and the stand-in answers nil if that connection watches one of the
transaction's keys, and `EXECABORT` if it does not. A caller's usual loop then goes round again, where it used to throw. A client of one node sees only `EXECABORT`, with the `ASK` among its causes.
Asking the other nodes who watches the key was rejected: they know only a host and a user, so another process's unwatched transaction would get the nil. The argument stands where the watch's connection has ended.

**What stays.** Callers that share a client still end each other's watches, as they would with Redis. A node also misses a loss if the client hides its name, reconnects through a balancer to another node,
takes over a minute to send its transaction, or sends it before this node has seen the connection end or the route change. It misses one after the whole cluster has restarted, too.

**Tests.** `TestIoredisLosesNoUpdateWhenItsNodeStopsOrReturns` runs the library's method and the manual's code on real nodes. The rest are in `loose_watches_test.go` and `rumour_test.go`.
`TestIoredisKeepsAWatchWhileAnotherCallerUsesItsClient` shows what stays.

**Cost.** In a cluster where ioredis watches, its unwatched transactions get a needless `EXECABORT` for 3 s after such an event, and once more on each connection, and each node looks at its routes every second and at each such transaction.
One of each connection's watched transactions must also begin again. ioredis's commands take one more hop while a shard is not led by its first holder.
