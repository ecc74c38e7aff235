# K20: One claim of strays could pass for another

**Found by** reasoning, in [L8c](L8c-strays-counted-anew.md).

**How it showed.** Only on the state machine. Old disks had claimed rows that a recovery then gave up. Another region counted as many strays, from a claim of other disks that had never resumed.
The rows counted as kept, so one region alone would have shown them. Two scripts failed to stage it: empty disks copy afresh and claim nothing, and disks that have a table resume before anyone can copy their claim.

**Cause.** Two claims were compared only if the lineage showed a recovery between them.

**Fix.** Rows that their origin's history has closed over count as kept only if the other region's count ends with these disks' own claim. Otherwise the disks are set aside, and copy afresh.
To compare claims in every case was rejected: strays that regions find for themselves end at different times, and a region would then rewind its unsent writes for nothing.
Only a leader's choice changed, so this holds at any version.

**Cost.** Such disks may copy a table that they did not need.

**Test.** `TestRowsAheadWereKeptOnlyIfTheirOwnClaimWasCopied`.
