# K28: One request on the widest key failed other writes (the stall is open)

**Found by** an independent test at the limits of size, on real processes.

**How it showed.** A strong `DEL` of a sorted set of 65,536 members of 150 bytes, under a key of 1 KiB, failed 51 to 391 small writes
to other keys. Most got `this node is out of disk space`, with 68 GB free.

**Causes, and what was mended.**

| cause | fix |
| --- | --- |
| Each of a member's two rows repeated the key in the checkpoint, so 10 MiB became 150 in each table. That passed the bound on unwritten bytes | A batch keeps a long key once for a run of rows (`disk.Batch.PutUnder`), and the bounds count memory. Pebble's tables already share prefixes |
| A disk that was behind was reported as full | The refusal has its own text |
| Score rows were cached one at a time, each with a search of the whole key, and noted in a B-tree under their full keys | A wide change sorts them once, and notes them by name |
| Agreeing, comparing and publishing ran back to back, so a small write waited for all three | The lane rests for 25 ms before the second and the third (`restBefore`) |

Nothing stored or sent has changed, nor has an entry's effort.

Three nodes shared four cores of a saturated machine, and a client in each region wrote small keys during the `DEL`.

| | failed writes | longest wait | peak MiB |
| --- | --- | --- | --- |
| before | 233 | the whole timeout of 2 s | 943 to 1,057 |
| the key kept once | 0 | 1.3 s | 623 to 644 |
| and one sort | 0 | 1.4 s | 585 to 597 |
| and rests (five runs, one with a short key) | 0 | 0.8 to 1.0 s | 539 to 641 |

The sort alone did nothing for the `DEL`, but halved the wait behind the first strong read, from 0.6 s to 0.3.

**What is open.** The longest event still took 0.5 to 0.6 s there, whatever the key's length. That can start an election, and a machine
half as fast would count as stalled and refuse requests. A profile now has no part above a fifth of the time.

| option | verdict |
| --- | --- |
| Count the key's length in the rations | Reasoned. A ration lets one request through whatever it costs, and one was enough |
| Delete in several entries | Reasoned. Readers and other regions would see half of a `DEL`, and the first strong request's merge would still be whole |
| Stop inside an entry | See [C3](C3-effort-of-an-entry.md): checkpoints, snapshots and reads would all have to know of half an entry |
| Keep the heartbeats going meanwhile | Reasoned. For the lane's other shards the election is the remedy: their clients would otherwise wait for the stalled leader |

**A second attempt** aimed at 100 ms for each entry, and reached that only for the reclaim.

- The key's rows are now [fetched off the lane](N19-core-read-large-keys.md), and once, where a `DEL` read them twice.
- From version 6 a reclaim or a disposal destroys 8,192 elements at a time, since nobody can see those. A quiet key waits for the horizon between steps, so the widest takes eight waits to go.
- Lists and buffers are made at their full size, and a wide merge finds each fetched row beside the last.

`go test ./internal/core/regional -run '^$' -bench WidestKey` times each entry, with the rows already fetched. These are two alternate runs on a crowded machine.

| entry | before | after |
| --- | --- | --- |
| `DEL` | 496 and 474 ms | 281 and 317 ms |
| the mark of its expiry | 200 and 188 ms | 157 and 163 ms |
| its reclaim | 297 and 287 ms | 61 and 49 ms for each step |

What remains is about 4 µs for each member, spread over a dozen parts: two digests, two score rows, the tombstone, its place in the stream and in the queue of deletions. No tuning of those gives another factor of three.
To hide the key with a lease, and destroy it in steps, was reasoned about. A concurrent lease would show the members again, and the mark must remove every score row anyway.
To build the emptied key on another thread would work, but needs a second path for a local write, a revealed one, an offer and a publication. It was not built.

**Tests.** `TestAWideKeyThatHasExpiredGoesInSteps` is for the steps. `TestTheLengthOfAKeyDoesNotMultiplyItsCheckpoints`, `TestADiskThatIsOnlyBehindIsNotSaidToBeOutOfSpace` and
`TestALaneRestsBetweenTheStepsOfAStrongWriteToAWideKey` failed before. `TestStemsChangeNothingButTheMemoryOfABatch` is for the fix's own danger.
`TestEmptyingTheWidestKeyTakesNoMoreThanAnEntrysEffort` shows what is open.

**Cost.** A strong write to a key of tens of thousands of elements takes up to 50 ms longer. A hot row under a key of over 96 bytes is in its checkpoint once for each change.
