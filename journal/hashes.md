# Hashes that a client cannot steer

**Problem.** A collection's head has a digest of its elements, so that a strong request can tell without a scan that the
regional and agreed copies are alike. It was the exclusive or of unkeyed hashes. Two field names with one xxhash cancel, so
after `STRONG - HSET k sku-000ooDAAAAAYBoWa46x 1 sku-000fecAAAAAE7RtS5X0 2` nothing was published, and a causal `HLEN` with the
write's token gave 0 (`TestChosenFieldNamesHideNoWrite`). The same hash placed keys in the cache, where 20,000 that collide made
each lookup a walk through thousands.

## The digest

All were reasoned about. Only the last was built.

| option | against it |
| --- | --- |
| a stronger hash without a key | Exclusive or is linear, and sums fall to similar attacks. Among any 257 SHA-256 values some set cancels, and elimination finds it at once. |
| a hash of sets that needs no key | A lattice hash adds 2 KiB to each head, and one on an elliptic curve costs microseconds for each element. |
| no digest: always compare | Exact. But each strong read, and each region's sweep, would scan both copies: 1.2 s for a million entries, at 600 ns each. |
| a key for each node | Heads travel in snapshots, so a node would have to read every element to take one. |
| the tokens' secret as the key | That must be free to change, and stored digests cannot follow. |
| **a key of the cluster's own** | One more secret, which can never change. |

**Choice.** Each element's fingerprint is a 128-bit SipHash-2-4 of its name and versions, under a key that is made at the
founding and kept in the identity file. No digest reaches a client or a backup. So two copies that differ are taken for alike
with a chance of 2⁻¹²⁸, whatever names were chosen. A fingerprint takes 47 ns (`BenchmarkFingerprint`), and a head grew by 8 bytes.
`TestFieldsCancelOnlyForOneWhoHasTheKey` runs the elimination, and shows that it works with the key and not without.

**What is left.** Whoever has read a machine's data folder, and may also write, can still hide their own writes to a collection.
A restore into a new cluster makes a new key.

## Tables in memory

Nanoseconds for one `arena.Read`, as the median of five runs of `go test ./internal/storage/arena -bench Read` with each hash in turn.
The machine was shared, so differences under a tenth are noise. Keys have 16 bytes unless it says otherwise.

| hash | 1,000 keys | a million | 1,000 of 1 KiB | 20,000 chosen | |
| --- | --- | --- | --- | --- | --- |
| xxhash | 53 | 489 | 171 | 69,000 | a seed would not do: some collisions are known to hold for every seed |
| `hash/maphash` | 48 | 464 | 188 | 118 | cannot be given a seed, and a filter's mistakes decide what the simulator's disks read |
| SipHash-1-3 | 52 | 499 | 312 | 120 | we would have to keep our own |
| **SipHash-2-4** | 52 | 496 | 468 | 184 | from a library, and the same as for the digest |
| SHA-256, key first | 154 | 704 | 857 | 307 | |

At usual lengths the choice does not show beside the lock and the trips to memory. The key is drawn at each start from the node's
own randomness, so a simulation still repeats. On a local cluster of three nodes, one client rewrote 2,000 colliding keys a second.
That took another's write p99 from 1.8 to 41 ms and cost 2.0 cores. Now it is 2.6 ms without and 2.7 ms with, for 0.2 cores.

## Every hash

| where | what | can a client choose a collision? | what one costs |
| --- | --- | --- | --- |
| a collection's digest (`table/head.go`) | SipHash-2-4, 128 bits, the cluster's key | no; it could | a hidden write. Its only users are `Beyond`, for offers, publications and the sweep, and `strongCost` |
| the cache's index (`arena`) | SipHash-2-4, the process's key; [now `maphash`](request-cost.md) | no; it could | time: keys are compared whole |
| the filter of evicted keys, and the census (`table`) | the same | no; it could | a search of the disk: a filter never denies what it holds |
| the filters and recent rows of `ONCE` ids (`once`) | the same | no; it could | a search: rows are named by the whole key and id |
| Go's maps | the runtime's, with a random seed | no | time |
| a write-only user's `ONCE` ids ([since removed](bugs/L18p-id-that-depended-on-rights.md)) | SHA-256 of the user and the id, padded to 65 bytes | no; a reader could send the 32 bytes as their own id | a write taken for a repeat |
| a scan's bookmark (`scan`) | no hash: a random number, one of 1.8 × 10¹¹ | no | missed keys. Two live ones could be alike, and now cannot. A cursor whose bookmark was lost meets another's with a chance of at most 6 × 10⁻⁹ |
| slots (`slot`) | CRC-16, as Redis Cluster requires | yes, as with any hash tag | load on one shard |
| Pebble's filters | its own, without a key | yes | the read of a block, as for a key that exists |
| tokens (`token`) | HMAC-SHA-256, cut to 104 bits | no | a forged token |
| passwords (`access`) | SHA-256 of 130 random bits | no | a login |
| a backup's parts and manifest | SHA-256 of the whole file | no | damage unnoticed. It is no signature |
| the identity file, mementos, Pebble's blocks and logs | 32-bit checksums | no: they meet only accidents | damage unnoticed, once in 2³² |
| node ids in `CLUSTER` replies | SHA-1 of the name | no: operators choose names | a confused client |
| the checkout example's `ONCE` ids | 128 bits of SHA-256 | only between two orders of their own, in 2⁶⁴ steps | a step of their own taken for a repeat |
| the simulator's digests, the load generator's values | CRC-32C, xxhash | no client is involved | a fault that a test misses |

Streams, repair, snapshots and the frontier compare positions and timestamps, and use no hash.
