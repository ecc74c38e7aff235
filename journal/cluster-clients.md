# What a node tells stock cluster clients

## The problem

With one node isolated, ioredis, node-redis and redis-py failed a fifth of their keys for as long as they were watched, and go-redis for
a minute. The node called itself a primary and answered `NOQUORUM`, on which no client looks for new routes. node-redis could not connect
with `useReplicas`, redis-py would not send a request that named a level, and `CLUSTER NODES` was missing.

## Making clients leave

| option | result |
| --- | --- |
| `CLUSTERDOWN`, and a refusal of `CLUSTER SLOTS` | Tried: ioredis and redis-py left, and node-redis and go-redis did not. By its source, the Go client of 8e9f96d would also fail to connect whenever it asked that node first. |
| Close the connections | Not tried. By their sources, node-redis and go-redis just connect again unless the port is closed too, which would end eventual reads and `status`. |
| **`MOVED` in place of a refusal, and routes that name the other nodes** | Chosen. All four leave. |

Only `NOQUORUM`, `BEHIND` and `OVERLOADED` become `MOVED`, since clients repeat the command by themselves. `UNKNOWN` never does.

Nothing that a cluster client says on a connection tells it from a plain one, but for `READONLY`, which only some send. So every bare
command is redirected, and a plain client sees another class of error than it did. A request that names a level keeps its class unless its
connection has sent `READONLY`: the Go client of 8e9f96d would not retry after an unknown one. So a cluster client that sends nothing
but such requests, and no `READONLY`, stays until it next asks for routes.

A node is isolated if for 3 s it has heard no majority of its region. That alone would also describe the last living node of a region,
which would send its clients to the dead. So it asks whether another region has lost those nodes too, by the sets of links that frames
already carry. A region that is cut off hears itself, and is healthy. The last node of a region that is also cut off cannot tell, and calls itself isolated.

It points at the nodes that it cannot hear, and not at any other. Two nodes that are isolated together would otherwise name each other.

Seconds until each client had written and read 24 keys without a failure, over three runs on an overloaded machine, with and without
its option for replicas. The 48 commands themselves took 1 to 2 s.

| | isolated | killed |
| --- | --- | --- |
| go-redis 9.24 | 3.4 to 5.2 | 1.1 to 2.8 |
| ioredis 6.1 | 4.1 to 5.4 | 1.1 to 2.6 |
| redis-py 4.3.4 and 7.4 | 4.0 to 5.4 | 2.3 to 2.6 |
| node-redis 6.4 | 4.1 to 5.2 | 6.6 to 7.8, of which its own wait is 5 |

redis-py 4.3.4 never recovers if the first node in its list dies: it fails with "cannot pickle '_thread.lock' object". It did the same with
a Valkey 9.1 cluster. The test's script patches that one fault in that version. 7.4 passes as it is.

## Replicas

node-redis keeps one role for each node, and closes its connection when a primary is listed as a replica. No order of the entries avoids
that, since every node leads some shards. Listing replicas only to clients that name no library would have kept every client as it was,
but makes a reply depend on a guess about who asks. So `CLUSTER SLOTS` lists only primaries, and the Go client reads `CLUSTER SHARDS`.

The Go client of 8e9f96d now knows one holder of each shard, and cannot try a second beside it. With 16 sessions counting through each fault,
neither client had a failed call or a wrong count. The slowest calls, from one run:

| the leader is | 8e9f96d's client | today's |
| --- | --- | --- |
| killed | 0.32 s | 0.22 s |
| isolated | 0.54 s | 0.32 s |
| paused for 5 s | 2.27 s | 0.40 s |
