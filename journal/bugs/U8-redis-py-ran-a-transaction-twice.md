# U8: redis-py runs a check-and-set twice if its reply is lost (open)

**Found by** an independent test of the clients, on real processes.

**How it showed.** One call of `transaction()` spent 30 twice, and reported success. The connection had broken between `EXEC` and its reply.

**Cause.** While it is watching, redis-py turns a broken connection into `WatchError`, whatever its `retry` says. Its loop takes that for an abort, and calls the user's function again.

**Why no node can tell.** The node sees a transaction commit, sends the reply, and sees the connection end. A new connection then watches the key, reads its new value and commits other bytes.
That is also what it sees when a short program runs twice, and both of those must commit. Only the client knows whether the reply arrived. A watch that is lost before `EXEC` does no harm, since starting again is then right.

**A second opinion,** by reasoning from the case's link and the library's loop, tried three ways to refute that.

| idea | why not |
| --- | --- |
| Notice that the reply was never taken, and refuse its twin | TCP shows that only if the break reaches the node before the reply is acknowledged. A proxy or balancer acknowledges it and then drops it, as the case's link does, and a node that has crashed remembers nothing. The method would stay unsafe. |
| Refuse the next `WATCH` of a key whose last `EXEC` was its connection's last command | It does stop the twin. But every program that opens a connection for each request would fail with no fault, and redis-py 4 sends no name by which to spare other libraries. |
| Make the library acknowledge the reply | After `EXEC` it sends nothing more, whether the reply came or not. |

**Fix.** The manual no longer calls that method safe. It gives a loop with `GETWATCH`, `ATOMIC` and a `ONCE` id. go-redis, node-redis and redis-py's cluster client report the broken connection, and run nothing twice.

**Tests.** `TestACheckAndSetWhoseReplyIsLostRunsOnce` runs the manual's code, and the other libraries' own methods, through a link that drops the reply. `TestRedisPyTakesNoLostReplyForAnAbort` shows what stays.

**Cost.** None.
