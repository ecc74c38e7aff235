# L1v: A map from before a move does without the machine that the shard had moved to

**Found by** asking why two tests of `shell/identity` had failed once when starved of CPU.

An empty node takes the best map of those that answer in time. No rule can tell a slow peer from one that is down, so those tests asked
for more than holds in real time. They now run on a network in memory, under `testing/synctest`. What matters is whether the map so taken can do harm.

| the empty node takes | result |
| --- | --- |
| a later map that was given up, as the machine which it has removed is slow to object | Harmless since [L1n](L1n-holders-removed.md): the strong log has moved, and waits for that machine. `TestAnEmptyNodeThatSecondsAMapThatWasGivenUpLosesNothing` |
| an earlier map, from one old disk, as the machine with the present one is slow | A strong read gave 1 after 11 was acknowledged, and the silent machine had the write |

**Cause.** By the earlier map the shard has never moved, so its strong log passed over up to four silent outsiders. So few cannot have committed
anything without a machine that is heard. But that one may have lost its disk since.

| option | verdict |
| --- | --- |
| A strong log with no proof waits for every silent outsider (built) | Exact, and one term shorter. But after a power cut of two regions, one machine that stays off then stops every shard at every level until an operator's word, since regional logs need the register. 8 of the 121 scripts that were run failed: five that restore with a successor left out, and three that require the other shards to serve |
| It waits if no majority still has its logs (built first, in 3aada35) | A majority saw the move, so one of any majority of logs shows it, unless that is a snapshot. No script changed. It costs a wait only when five of nine disks are empty |

**Why the second was not enough.** With most holders on snapshots from before the shard's first move, all that they see is a plain power cut beside a machine that stays off.
As in L1n, a rule that is safe there must stop that power cut too.

Eight scripts had restored a cluster with one machine left off, so that the first shard waited while another served. The exact rule stops both.

| way to stage them anew | result |
| --- | --- |
| strike the absent machine | Right for the three about `ONCE` ids. In the others it frees the first shard too, which renumbers the map, and the mutant `unlisted-voter` then survives |
| strike it only at machines outside the first shard | The other shard still waited |
| run two members of the first shard in turn (chosen) | The other shard hears each as an outsider, and the first never has both |

The mutant `outsider-unvouched` is now aimed at a script of a regional log, since a strong log no longer looks at whether it has moved.

**What stays.** A snapshot from before the successor was *added* is beyond any rule, since no map then names it.

**Tests.** `TestEmptyNodesWithAnEarlierMapWaitForTheSilentSuccessor`, and `TestSnapshotsFromBeforeAMoveWaitForTheSilentSuccessor` with the mutant `later-holder`.
