# A54: Two old maps keep the empty machines of their regions from joining (open)

**Found by** a tester who attacked the fixes of A50 to A52, on real processes.

**How it shows.** `eu` and `ap` each replaced two machines, and then lost their disks. One machine in each got a snapshot from before the replacement. The four empty ones never joined, though `us` had stayed up. Nothing was lost.

**Cause.** It came with [L1n](L1n-holders-removed.md)'s fix. An empty node takes a map that abandons machines of its own region, on the word of one other region, only if [no more than one machine](A51-one-old-map-kept-empty-nodes-out.md) has the earlier map.

**Why it is open.** To let the larger number win would also let one region's disks, back with a map that was given up, outvote two machines of the present history. That could lose writes, and this is a refusal. No other rule has been tried.

**Test.** `TestTwoOldMapsKeepNoEmptyNodeFromARegionsMap`, which is expected to fail.
