# Import and export: ordinary writes in, frozen copies out

A team with data in Redis had no way in but a script of its own, and no way out but a backup that only Tidemark reads.
The aim was 100,000 keys a second, with nothing lost in silence, and a resume after a kill at any moment.

## How keys are written

| option | for | against |
| --- | --- | --- |
| A restore's `IMPORT` (not built) | Keeps stream ids, and writes a whole stream at once | It needs the admin right, passes over strong-only prefixes and limits, and is refused once any tombstone has been collected. So it is safe only in an empty cluster with no clients. A Redis id may also lie far in the future, and new entries would then sort before it. |
| Bare pipelines (not built) | They keep their order, and 256 share a commit | They have no `ONCE` ids. A paused node can apply a killed run's entries after the next run has counted them. |
| **The Go client, with an id on each write** | Rights, limits, routing and retries come with it | Stream ids change, and each entry waits for the last: 1,000 took 1.5 to 2.0 s |

## What a resume needs

A checkpoint alone is not enough. Past it, a half-written key cannot be told from a client's own, and a killed run's last
`XADD` may still be on its way. So before a group of collections is written, their names and a nonce go to disk. The next
run completes only those keys, only if what is there is a part of the source's key, and gives entry `n` the same id again.
It reads how far the stream has come, so it does not matter that ids last only 15 minutes.

Ids made from the content alone would need no file. But an import, a `DEL` and the same import again would then write nothing.

A position in lines is their number and a digest, which works for a pipe too. One in Redis is a cursor and a digest of each
primary's run id, epoch and slots. That is compared at the end too, since a restart or a move of slots can hide keys from
`SCAN`. The state also has a token, which another cluster at the same address refuses.

## Keys that exist

They are left alone and named, unless they are the same. A strong `SET … NX` for every string would also close the gap
between the look and the write, but only against strong writers, and would put every key in the agreed state. It is used
only under strong-only prefixes. The look is a bare read, since `CAUSAL -` may be answered by a replica that lags.

## How keys are read for an export

`SCAN` and reads would need no admin right. But they give keys twice, deadlines only to within a round trip, and no sign of
reservations. A backup's frozen copies have none of these faults. Freezing all shards together would make the export
consistent, but a copy is let go after a minute's silence, and could not be resumed. So each shard is frozen in its turn.

## Speed

`test/porting/measure bin/tidemark 400000`: nine nodes and the tool on one machine of 32 cores, three runs in turn.
Every run was stopped at 70 s, before its last export. The second column is c2888f1, and the first is that without its two
settings of the collector.

| 400,000 values of 100 bytes | first version | fewer garbage collections |
| --- | --- | --- |
| import from a file | 15.0 to 16.6 s, 41 to 43 s of CPU, 117 MiB | 14.3 to 15.4 s, 32 to 35 s of CPU, 181 MiB |
| the same again, with nothing to write | 13.8 to 15.3 s | 13.7 to 15.2 s |
| import from Redis | 15.6 to 15.7 s | 14.4 to 14.9 s |
| export | 2.9 to 4.0 s | 2.6 to 2.8 s, 46 MiB (the same code) |

With fewer collections, 100 values of 1 MiB took 2.1 to 2.2 s and 277 MiB, four hashes of 65,536 fields 3.4 to 3.6 s and
344 MiB, and 2,000 streams of 50 entries 1.6 to 1.9 s.

The guess from a profile, that collections were the limit, was wrong. The second row shows that the look was: bare reads of
keys that are not cached wait for the disk one after another. One `EXISTS` for each node loads them all at once, and
normally ends the matter. That change, with twice as many keys open, was timed only once, on four crowded cores shared
with three nodes: 100,000 keys took 5.0 s and 3.9 s of CPU, against the first version's 15.2 s and 8.4.
**Whether it reaches the aim has not been measured.**
