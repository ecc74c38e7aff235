# Counting keys for `DBSIZE` and `INFO`

**Problem.** The manual said that `redis-cli` works. But `--bigkeys` exited at once, for want of `DBSIZE`. And `--stat` showed no keys, and -9223372036854775808 for
memory and requests, which is how it prints a field that `INFO` lacks.

**Options** for the number of keys, reasoned about.

| option | verdict |
| --- | --- |
| Each table keeps a count | The answer would be instant. But the count must be stored, so it needs a new format, and one pass over old data. Every copy, purge and fold would have to keep it right, and it would still include keys that have expired and are not yet swept |
| Estimate it from Pebble's tables | Those count rows, among them fields, deletions and `ONCE` ids. The figure would be false |
| Count in the core | It would hold up requests in proportion to the keys |
| **The server runs a `SCAN`, and counts** | It is exact, and needs no new message or format. Steps already run outside the core, end at 10 ms and take turns. It takes time in proportion to the keys |

**Choice.** The last. Three things followed.

- A scan repeats keys when a shard's leader changes. Keys come in order, so the counter remembers the last place that it has reached in the shard, and counts only later ones.
- Monitors call `INFO` every few seconds, so it shows a shared count with its age, and a node spends at most a fiftieth of its time counting.
  ioredis sends `INFO` on each new connection, and a restart of an application must not start a scan of the region. So the first `INFO` after `CLIENT SETINFO` starts none.
- The number of keys tells a user about keys that they may not read. It needs the same right as `SCAN` with no pattern.

**The other modes.** The first guess was that `--memkeys` would stop with an error. Run, it warned for each key and then reported 0 bytes for all, with success.
So `MEMORY USAGE` now reads the key and gives the size of that. A command in the core could give the stored size without the read, but would need a new version.

**What is left.** `--hotkeys` needs Redis's eviction counters, and `--rdb` its file format. Both stop with an error.
`--cluster info` adds up every node's `DBSIZE`, so its sum was too high. We thought that a node could not tell it from `--bigkeys`, which needs a count of all that `SCAN` lists. But it sends `DBSIZE` straight after `CLUSTER NODES`,
and then gets the keys of the slots which that reply gave the node. Cluster libraries ask on other connections, so their sums are still too high.
On a large store, `--stat` shows 0 keys until the node's first count has ended, since that is how it prints a missing line.

## A count in each table

The scan took as long as the keys were many, which at 6 TB is hours, and `status` could show no figure. So the first option was built after all.

Whether a key exists depends only on its head row, and that changes in two places, `Merge` and `Drop`. Each compares before with after. So copies, purges and folds
needed no code of their own, which we had feared. The count is one row beside the table's, written with the checkpoint, and only from version 5: a node of version 4
would change the table and leave the row.

| for a table that has no such row | verdict |
| --- | --- |
| Count in the log, with a cursor | All replicas would agree at every entry, but the core would read every key. |
| **Each replica counts a view of one checkpoint in the background, and adds the changes since** | Nothing is replicated. A restart begins that table again. |

`DBSIZE` is still a `SCAN` on the wire, with a `COUNT` that no client can send. A leader that knows its count answers with it, and any other, or an older one, just scans.
So it needed no gate. A table under spans does not know, since replicas fold at different times.

**That reasoning missed a third place.** `Table.Splice`, a shortcut for another region's writes, changes a head row too. It took a `SET` or an increment over a tombstone,
and the count then stayed one too low for good. The fixtures of version 3 showed that, once their test asked for `DBSIZE`. Our first guess was that any `DEL` and `SET` would do it, but a
run of those counted right: since version 4 a deletion names its removal, and the shortcut declined such a cell. That leaves older tombstones and, by our reading, those of purges and retractions.
The simulator had not met one. The shortcut now takes only cells that are live.

The price is that a key past its deadline counts until it is marked, as in Redis. Every simulated run now compares each stored count with its table's rows.
