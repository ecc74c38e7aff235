# L1u: One disk's map had removed one of a shard's machines, which had the last copy of a write

**Found by** a tester who attacked the fix of [L1r](L1r-proven-successor.md), on real processes.

**How it showed.** A machine was replaced and removed, and all but its successor then went back to before that. It acknowledged a write together with a second machine, which lost its disk.
The successor returned, all took its map, and the shard started without the write.

**Cause.** A map was held to [abandon](L1n-holders-removed.md) machines only if it took a shard from most of them, since the others meet every quorum. They do not if one has been emptied.

**Fix.** A map abandons every holder that it drops and has removed, or calls dead. So no such map is taken on one disk's word. Two are still enough, unless it takes a shard from most of its machines in the node's own region.
That also ends the special case by which the map's bearer counted as gone.

A tester of that fix still lost the write on real processes, since the emptied machine took the map, and so seconded it. It asked eight witnesses at random until none objected, and did not listen to a machine that the map had removed.
An empty node now asks every machine before it takes a map that has removed any, or calls any dead. If only one has that map, any objection is enough (`TestAnEmptyNodeSecondsNoMapThatAnyMachineRefuses`, with the mutant `abandoning-when-empty`).
A second tester showed that a node which refused in that way went on drawing witnesses, until it heard only the removed machine, and took that one's map. So it now takes no map without asking all (`TestAnEmptyNodeTakesNoMapFromASampleThatMissesTheRemoval`, with the mutant `map-from-a-sample`).

**Tests.** `TestAMapThatWasGivenUpAndHasRemovedOneHolderLosesNothing` used to be expected to fail, and now also requires that `status` names the disk and that the write is served once that is emptied. The mutant is `abandoning-one`.
The tests of [A50](A50-region-refused-the-present-map.md) to [A53](A53-one-missed-removal.md) pass unchanged.

**Cost.** A machine that has missed a whole move and the removal after it waits until two machines are heard to have that map. So if it starts in a cut, and hears only one other, the shards that those two have wait for the heal, a third machine or a strike.
A tester showed that on real processes, with a removal in another region, where the old build served. To take that map would make a second disk for it, which the other regions would then believe.
If its own disk is of a history with a recovery that the map lacks, it waits for the first shard's strong log.

An empty node takes up to two seconds longer to join, or as long as a silent machine is waited for if only one has the map.
If only one has it, and a machine that was removed still runs with an earlier one, it does not join until that is stopped. Its error says so. No format changed.
