# O1: An import in a cut overwrote acknowledged writes

**Found by** an independent test of the import, on real processes.

**How it showed.** While `us` was cut off, `eu` acknowledged a strong `SET`. An import into `us`, with no `--replace`, wrote the same key and exited with 0. After the heal the key had the file's value.

**Cause.** The import asked only its own region whether a key existed, and nothing asked whether that region had heard from the others.

**Fix.** Every lookup begins with a `FRESH` read of its keys, whose bound is the import's age (`catchUp` in `importer/lookup.go`). So it sees all that any region had acknowledged when the import began.
The bound grows, so a replica needs one round trip to the other regions, and not one for each batch.

| considered | why not |
| --- | --- |
| One `FRESH 0` read in each shard, at the start | `FRESH` promises only the writes to the keys that it names. The user may also have no right to any key in some shard. |
| Wait as `export` does, by `BeginLookup` | That takes the admin right, which an import does not need. |

**Elsewhere.** `restore` has every region take all acknowledged writes before it looks for keys (`markAndSpread`). `export` and `compare` freeze a shard only once it has them. None has this fault.

**Test.** `TestAnImportInACutOverwritesNoKey`.

**Cost.** An import needs all three regions. It waits for a missing one for a minute, and then fails. Each batch of 1,000 keys takes one more `EXISTS` at each node.
