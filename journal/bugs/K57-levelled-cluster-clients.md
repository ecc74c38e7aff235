# K57: a cluster client that names a level in every command stayed at a failed node

**Found by** the work on [cluster clients](../cluster-clients.md).

**Cause.** A node redirects such a command only after `READONLY`, since other clients were promised `NOQUORUM`. Nothing else on a connection marks a cluster client.

**Fix.** The manual's settings have go-redis and ioredis refresh their routes every second, and redis-py send `READONLY`.

**What failed.** node-redis sends `READONLY` only to replicas, even with `useReplicas`, and has no periodic refresh. Its caller must send a bare command after a refusal.
redis-py asks its default node for the keys of such a command, and replaces that node only when it resends. With resending off it never left a dead node, so its caller must name the node.

**Test.** `TestStockClusterClients` has all four, with a level before every command. One client had seemed to leave an isolated node in 0.1 s, before the node could know that it was isolated.
So the test now demands service again once the others have given that node up.
