# L1n: A shard map that had been given up has removed the machines with the data (partly open)

**Found by** the developer who mended [L1m](L1m-map-given-up.md), by reading.

**How it showed.** All of a shard's machines are replaced and removed. The whole cluster then starts again on empty disks, which is to say on its founding map, and takes a write.
One of the successors returns with the later map. The others took that, founded the shard, and answered without the write. It stayed on the old machines.

**Cause.** A log that starts again asks the machines outside its roster what they hold, but no node talks to one that its map has removed. Nor does it wait for those that the map calls dead.

**Fix.** No disk can show that its map was not given up. But such a map has no log behind it, and cannot get one while any of the first shard's holders refuses it, since a founding needs them all.
So a node takes a peer's map that removes a machine only when the leader of the first shard's strong log says that it is the agreed one, or an operator has struck the machine.
The same goes for a map that has taken a shard from most of its machines in a region and calls them dead, if they are silent. The peer passes the question on, since the asker may not know the leader.
Meanwhile the map counts as a rival, so a cluster that has a leader numbers its own past it, and the disk that returned takes that. No rule of recovery has changed.

| option | verdict |
| --- | --- |
| Wait for removed machines too | They are normally gone for good, so every power cut after two replacements would need an operator |
| Wait only if the best log has not seen the move | The disk that returns has seen it. To its new holders the history looks just like the loss of their own disks |
| Let removed machines be heard | Removal is how a stolen machine is shut out, and it could then replace a shard's data |
| List every founding in the map, and refuse for good one that lacks ours | No shard could recover before the first had, and a disk that returns before the founding is listed would still be believed |
| A running voter refuses to be removed | It is the successors that take the map and shut it out, and it may be switched off |
| Ask only about machines that hold a shard by the node's own map | One disk could bring the map that moves the shard, and a second the one that removes the machines |
| Ask the leader about every removal (built) | One rule, in the directory alone |

**Tests.** `TestAMapThatWasGivenUpAndHasRemovedTheHoldersLosesNothing`, `TestAMapThatWasGivenUpAndCallsTheHoldersDeadLosesNothing` and `TestAMapThatRemovesMachinesIsTakenOnlyOnALeadersWord`.
The mutants are `unconfirmed-removal` and `unconfirmed-deaths`.

**Cost.**

- A removal reaches a node that does not hold the first shard a round trip to that leader later, and at least 100 ms.
- A node that has missed a removal keeps its old map while that leader is out of reach, and proposes no bootstrap while it hears of the later one. In a cut that can keep its region's logs from starting again.
  After a power cut of the whole cluster it can keep the first shard's from doing so, until the removed machines are struck. `status` says so.
- The directory has two more messages, within a format that was not yet released.

**What is left.**

- All of a shard's successors may get the map without taking it from a running directory: each on a disk from before the loss, or on an empty one, which starts from a peer's map.
  They hear only each other, and none has a trace of the later history. Every input is then as after a power cut just after the removal, from which they must recover unaided.
  So no rule can mend this unless it hears removed machines, or has every such power cut wait for an operator. `TestSuccessorsThatAllReturnWithAMapThatWasGivenUpLoseNothing` is expected to fail.
- A death is asked about only as above. Holders that are heard when the map arrives, or a minority of them, or ones that an earlier such map has made leftovers, are still not waited for if the map calls them dead
  and they are silent at the founding. Asking about every death would mend that, but a region that had been cut off during one would then need an operator after a power cut. This was found by reasoning, and has no script.
