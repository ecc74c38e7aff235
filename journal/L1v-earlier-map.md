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
| A strong log with no proof waits for every silent outsider | Exact, and one term shorter. But after a power cut of two regions, one machine that stays off then stops every shard at every level until an operator's word, since regional logs need the register. 8 of the 121 scripts that were run failed: five that restore with a successor left out, and three that require the other shards to serve |
| It waits if no majority still has its logs (built) | A majority saw the move, so one of any majority of logs shows it, unless that is a snapshot. No script changed. It costs a wait only when five of nine disks are empty |

**What stays.** With most holders on snapshots from before the shard's first move, all that they see is a plain power cut beside a machine that stays off.
As in L1n, a rule that is safe there must stop that power cut too.

The exact rule was tried a second time, and is the one to take: it passes the known script. What held it back is the scripts that restore a cluster with one machine left off
(`restoreAll` with an absent machine, and `TestAPowerCutEverywhereStopsNoCheckoutWithAnID`). They need the first shard to wait while another serves, which the rule makes impossible, and a strike frees both.
So each must be staged anew, and the mutants of the map's backing seen to be caught still. A snapshot from before the successor was *added* is beyond any rule, since no map then names it.

**Tests.** `TestEmptyNodesWithAnEarlierMapWaitForTheSilentSuccessor`, with the mutant `later-holder`, and `TestSnapshotsFromBeforeAMoveWaitForTheSilentSuccessor`, which is known to fail.
