# N19: the core read large collections from the disk itself

**Found by** reading, and listed as a known issue. A tally of the core's reads in the simulator then showed each path.

**How it showed.** A collection of over 1,024 rows keeps only its tail in memory. Weaker reads and small weaker writes had their rows fetched. All of these read the disk in the lane, which every other request waited for:

- `DEL`, an overwrite, an expiry, a reclaim and any other costly write, and its arrival in another region;
- every strong command and transaction, on all nine replicas;
- the comparison of a key's two copies, before an offer and before a publication or a bundle;
- a sender that began at a new place in a backlog.

**Causes.** A write was rehearsed only if it was cheap, and the strong log rehearsed nothing. Nor did any log look ahead while its cache had room, though large keys are shed even then.

**Fix.** One rehearsal serves both logs and the coordinator (`evaluate/rehearse.go`). Work that is too costly to try says that it needs the whole key, which is then fetched in one pass (`table/excerpt_whole.go`).
A script is judged by what its last run cost. A table lists its keys of over 2 MiB of effort, and looks ahead for those in any case. A backlog's sender waits for its first chunk.
This changes when an entry is applied, and not how, so it needs no version.

**Left.** The core still reads:

- a key that does not fit in the room for fetched rows, which is a sixteenth of the lane's cache, from 4 to 64 MiB;
- the single rows that a script asks for, and all of them at its first run;
- the rows of a write so wide that it goes in pieces, and of a strong request that has waited for a ration;
- a stream or a collection of under 2 MiB, for a write, while the cache has room;
- one chunk of a queue, when a log itself begins at a new place.

**Tests.** `TestWholeCollectionsAreNotReadInTheCore`, `TestAWideKeyIsNotReadInTheCoreOfARoomyNode` and `TestAReaderAtANewPlaceWaitsForItsChunk`.

**Cost.** A strong request on a large key waits for one more fetch after each checkpoint, and a cheap strong command on one is evaluated up to three times. A shard that has a wide key looks at each entry beforehand, as one with a full cache does.
