# A54: Two old maps kept the empty machines of their regions from joining

**Found by** a tester of the fixes of A50 to A52, on real processes.

**How it showed.** `eu` and `ap` each replaced two machines, and then lost their disks. One machine in each got a snapshot from before the replacement. The four empty ones never joined, though `us` had stayed up. Nothing was lost.

**Cause.** An empty node took a map that abandons machines of its own region, on the word of one other region, only if [no more than one machine](A51-one-old-map-kept-empty-nodes-out.md) had the earlier map.

**Why it was first left.** One region's disks, back with a map that was given up, could outvote two machines of the present history. That was written when the winning map decided which copies were heard.
Since then a log that starts again [asks the removed machines, and waits for silent ones](L1n-holders-removed.md#two-or-more-disks). Safety could not rest on the two objectors anyway, for they may be down.

**Fix.** Against a map that most of a region has, an objector counts only if its own map lists a recovery which that one lacks. A plain snapshot lists none. Two such objectors still keep the node out, since no map can be taken back.

`status` now names the machines that keep an empty node out.

The first form of the new test started the removed machines, and failed in two runs of four. A removed machine's log was later than the snapshot, so the regional log rightly waited.
But `status` called the two copies unrelated, and advised emptying the member, which cannot end that wait. It now names the removed machine, and says to stop it.

**Tests.** `TestTwoOldMapsKeepNoEmptyNodeFromARegionsMap`, `TestTwoMapsOfALaterRecoveryKeepAnEmptyNodeFromARegionsMap` with the mutant `empty-beside-rivals`, and on real processes `TestEmptyMachinesJoinBesideTwoOldSnapshots`.
`TestAnEmptyNodeThatSecondsAMapThatWasGivenUpLosesNothing` already plays the wrong choice.

**Cost.** No format changed. The strong log still waits for the removed machines, until they are struck ([K44](K44-silent-machines.md)).
