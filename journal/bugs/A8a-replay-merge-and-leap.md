# A8a: A shard refused during a replay, a merge, and after its leap was given up

**Found by** a developer who was making or attacking a related fix.

**How it showed.** [A8](A8-refusals-after-a-copy.md) left three cases in which a shard that copied a table refused clients who had never left its region.

| case | cause | fix |
| --- | --- | --- |
| replay | The region's own writes were replayed over the copy after it had replaced the old table | They are replayed into the copy with each page, so it ends level with the old table |
| merge | Rows went straight into the table, which could not serve with only some of them | A shard that serves merges in a second table: the source's rows, its own rows from the leader's checkpoint, and the streams. The old table then stands in, as after a copy afresh |
| leap | A leap was given up after 25 s, even if it only waited for a shard that had stopped elsewhere | Such a shard counts as a cut, also while it copies its table back, and the leap is kept |

A shard that does not serve in any case, as after a loss of its own disks, still merges straight into its table. One that rewinds a stream still replays afterwards.

**Why the leap is kept.** The copy may have a key's held-back write in place of the earlier one that a token names. So either that token is never issued, or it is refused.
Holding the frontier is what the region does already while no table is to be had. It cannot wedge: stopped machines need no frontier to come back, and the 25 s run once they have.

**Tests.** `TestAnOldTableServesWhileTheRegionsWritesAreReplayed`, `TestAShardServesWhileItMergesACopy`, `TestAnOldTableServesWhenItsLeapIsGivenUp`,
`TestAnOldTableServesWhileItsLeapWaitsForAnotherRegionsCopy`, `TestARegionServesItsOwnClientsWhileItMerges`, `TestAStagedCopyEndsWithEveryWriteAndID` and `TestAStagedMergeThatIsGivenUpLeavesNothing`.

**Cost.** A merge beside a table that serves passes that table through the regional log too, and needs room for both. That has not been measured at full size.
While a leap waits for a stopped shard, the region shows nothing new from either other region: their tokens get `BEHIND`, and strong requests that depend on their new writes are refused, on every shard.
Before, that ended after 25 s for all shards but the copied one. The header, the regional log's commands and the frontier's messages each gain something.

**What is left.** After the leap each shard reveals its backlog, and a token that is ahead of it waits. And a leap is still given up if nothing is away, since two regions' repairs might wait for each other.
That is reasoned only: no script reaches it.

**Run.** Random runs seldom merge beside a table that serves, so a trial build did that wherever it could: 400 seeds, and 120 storms with `repeats` and tiny backlogs, passed with about 80 such merges.
On real processes, `backlog` and `uneven-copy` passed once each.
