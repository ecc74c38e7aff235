# C5d: regions that are all full may have no room for each other's backlogs (open)

**How it shows.** In [C5c](C5c-equal-disks.md)'s case, every region used its half of the reserve on the others' writes before enough of its own could go. All then stood still with 150 to 450 MiB free, and refused writes. Nothing was lost.

**Cause.** A region takes in two backlogs while it gives up one, and frees a write only when both others have it. [The reserve](C5b-all-regions-full.md) is an estimate, and the regions need not drain in step.

**Open.** Only C5c's changes were tried. A reserve that is sure to do would be twice the backlog and a compaction, so that a cut-off region would refuse writes at about a fifth of its disk.
Another way is for a region to drop what it keeps only to relay.

A node can also go on counting as full after its backlog has gone, as one did in C5c's run. The likely cause is that only deleted spans of 16 MiB or more are compacted away.

**Test.** `TestRegionsThatAreAllExhaustedByTheirBacklogsFreeThem`, marked as known to fail. It starts from the point at which they stand still.
