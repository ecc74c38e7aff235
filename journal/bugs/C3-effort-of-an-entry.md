# C3: one entry could need any amount of memory

**Found by** the review of 0b1e928.

**How it showed.** One `DEL` of 48 wide carts that were not cached killed a shard's replicas, and again at every start.

**Cause.** A key that was not cached was priced as empty, so all 48 shared an entry. An entry is one event, with no checkpoint
inside it, and nothing but those estimates bounded it.

**Fix.** Every write now fetches its key's head before it is priced. And an entry counts its **effort** (`table/effort.go`): the bytes that it has
read and changed, going by what the keys hold and never by the cache. Past 16 MiB its remaining writes do nothing, alike on every replica and at every
replay, and their submitters send them again. So an entry takes at most that, as much again for revealing, and one write more of each. While
256 MiB of a node's checkpoints wait for the disk, none of its logs applies more.

The other way was to stop inside an entry and save a checkpoint there. Snapshots, reads and recovery would all have had to know of half an entry.

**Tests.** `TestDeletionsOfWideHashesAreRationedWhenTheyAreNotCached` is the first case. These fail with no limit on effort:
`TestAnEntryOfExtremeCommandsAtColdKeysTakesBoundedMemory`, `TestMachinesThatHoldAnEntryOfManyWideDeletionsStartAndAgree`,
`TestWritesThatAnEntryLeavesAreSentAgain` and `TestAnEntryLeavesOperationsOnLargeKeysToTheNext`. The limit for the whole node has no test.
With the limit at 400 bytes, so that most entries reach it, 1,000 random seeds passed.
On a real secure cluster limited to 3.5 GiB a node, none died, with one node in each region or with three. That `DEL` itself ended `UNKNOWN` both times,
on a very busy machine: each of those carts takes 0.6 s of the core, and after a second a node counts as stalled.

**Cost.** A write to a key that is not cached waits for one more read, which was not measured. One that is left to a later entry waits 20 ms.
The way of counting is part of the state's format. One deletion is still whole: 64 MiB of rows for the widest cart under the longest key, and four times that if four logs filled it.
