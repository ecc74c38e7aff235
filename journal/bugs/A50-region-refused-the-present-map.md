# A50: A region that had missed one machine's replacement refused the present map, and served nothing

**Found by** a tester of the fix for [L1n](L1n-holders-removed.md), which caused it.

**How it showed.** ap was down while one machine of us died and was rebuilt. eu went down, and ap returned. It refused every causal and strong request until eu was back.
`status` named the machines of us, which had the present map, as the ones to empty if the cluster had gone back.

**Cause.** A map that abandons machines needed the word of the node's own region or of both others. A region that has been away can have neither.
A node that has heard of a later map also made no bootstrap, so ap was worse off than if it had been cut off.

**Fix.**

1. Such a map needs only two machines, unless it abandons machines of the node's own region (`topology.Map.Yields`). A region's shards do not move while it is away,
   and any strong quorum that it could join has two machines abroad. One disk still convinces nobody.
2. A refused map that gives a region's logs the members they have no longer stops their bootstraps, if those are proven.
3. `status` speaks of emptying a disk only if most machines of every region run with an earlier map. It takes two regions to agree on a map, so they have then all gone back.

| tried | verdict |
| --- | --- |
| Two machines are enough for any map | Two disks that were left out of a restore could then cost every write since |
| Suspect a map only after a recovery that it lacks | A cluster that started empty, or whose first shard still waits, has none |
| Undo the fix for L1n | One disk would again cost every write since a restore |

**Tests.** `TestARegionThatMissedTheRemovalsServesWhenItReturns` and `TestEmptyingTheHolderOfARefusedMapIsAdvisedOnlyIfEveryRegionHasGoneBack`. The mutants `abandoning-at-home` and `abandoning-unseconded` loosen the rule further.

**Cost.** Two disks with a map that was given up now convince a region whose own machines it leaves in place. That region's copies are still heard, so only writes that had not reached it are at stake.
The byte that goes with a map has another meaning.
