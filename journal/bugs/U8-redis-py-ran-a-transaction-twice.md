# U8: redis-py runs a check-and-set twice if its reply is lost (open)

**Found by** an independent test of the clients, on real processes.

**How it showed.** One call of `transaction()` spent 30 twice, and reported success. The connection had broken between `EXEC` and its reply.

**Cause.** While it is watching, redis-py turns a broken connection into `WatchError`, whatever its `retry` says. Its loop takes that for an abort, and calls the user's function again.

**Why no node can tell.** The node sees a transaction commit, sends the reply, and sees the connection end. A new connection then watches the key, reads its new value and commits other bytes.
That is also what it sees when a short program runs twice, and both of those must commit. Only the client knows whether the reply arrived. A watch that is lost before `EXEC` does no harm, since starting again is then right.

**Fix.** The manual no longer calls that method safe. It gives a loop with `GETWATCH`, `ATOMIC` and a `ONCE` id. go-redis, node-redis and redis-py's cluster client report the broken connection, and run nothing twice.

**Tests.** `TestACheckAndSetWhoseReplyIsLostRunsOnce` runs the manual's code, and the other libraries' own methods, through a link that drops the reply. `TestRedisPyTakesNoLostReplyForAnAbort` shows what stays.

**Cost.** None.
