# S24: A node closed a connection because it was itself slow to read a transaction

**Found by** an independent test of the clients.

**How it showed.** One connection sent 300 bare `SET … NX` and then ten transactions of 1 MB, without a pause. It was reset after 12 to 17 s, with writes in doubt.

**Cause.** A large transaction has 10 s to arrive. That time ran on while the node waited for room, behind the connection's earlier requests, and read nothing.

**Fix.** The limit is put off by every wait of the connection's reader.

**Tests.** `TestATransactionIsNotBlamedWhileItsNodeWaitsForRoom`.

**Cost.** A transaction behind slow requests holds its memory for as long as they take.
