# L1n: A shard map that had been given up has removed the machines with the data (open)

**Found by** the developer who mended [L1m](L1m-map-given-up.md), by reading.

**How it shows.** All of a shard's machines are replaced and removed. The whole cluster then starts again on empty disks, which is to say on its founding map, and takes a write.
One of the successors returns with the later map. The others take that, found the shard, and answer without the write. It stays on the old machines.

**Cause.** A log that starts again asks the machines outside its roster what they hold, but no node talks to one that its map has removed. Nor does it wait for those that the map calls dead.
A running node that has recovered, and has a leader for its first shard, does not take the map. So this needs the disk to return before that, or during a later power cut, or disks that were all empty.
Even where the map is refused, the machines that it has removed turn clients away for a while, on its holder's word.

| tried | verdict |
| --- | --- |
| Wait for removed machines too | They are normally gone for good, so every power cut after two replacements would need an operator |
| Wait only if the best log has not seen the move | The disk that returns has seen it. To its new holders the history looks just like the loss of their own disks |
| Let removed machines be heard | Removal is how a stolen machine is shut out, and it could then replace a shard's data |

**An attempt that was undone** (dc06a65). A node took a peer's map that removes a machine only once the leader of the first shard's strong log had confirmed it. That passed the script.
A tester then showed three faults in it, on real processes:

- A node that starts takes the latest map of its peers without asking. With one disk that had the given-up map, plain restarts made 8 strong writes of 8 read as their old values.
- If that map leaves the first shard where it was, holders that refuse the map still promise a bootstrap to the disk that has it, since they compare only the shard's placement. Its log then confirms the map.
- A dead machine that had missed a removal, and started first after a power cut, stopped three shards of four in every region. That needs no snapshot, and did not happen before.

To close the first two would make the third happen in any order of starting. So the attempt lost the writes all the same, and added an outage to ordinary use.

**What no rule can mend.** If all of a shard's successors start with the given-up map, they hear only each other, and none has a trace of the later history. Every input is then as after a power cut just after the removal.
To tell the two apart takes hearing removed machines, or an operator at every such power cut.

**Left to try,** for one returning disk: the same confirmation, also at a node's start, with promises that compare the whole map. A node that has only missed a removal would then have to answer the census as an outsider, and the first shard's holders agree on a map before they have a leader.

**Test.** `TestAMapThatWasGivenUpAndHasRemovedTheHoldersLosesNothing`, which is expected to fail.
