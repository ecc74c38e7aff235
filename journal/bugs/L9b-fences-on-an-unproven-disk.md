# L9b: The fences on an old disk let a token miss a strong write

**Found by** a developer who was making or attacking a related fix.

**How it showed.** Found by reading the fix of [A7a](A7a-unswept-key.md), and shown by a script. A region had recovered without the publication of a strong write, and was cut off before it had swept that key.
One of its machines then started on a disk from before a total loss, when clocks had been fast. It caught up with the regional log, and answered the write's token with nil.

**Cause.** A token that spans a gap is answered if the agreed state has the gap's fence, and nothing more for the key. Fences are times, and this agreed state was of another history, with later ones.

**Fix.** Its fences count only if the member has caught up with the strong log, its disk is proven, or its process has had `trust-disks`. Otherwise it leaves the request to the leader.

**Test.** `TestTheFencesOnAnUnprovenDiskCoverNoToken`.

**Cost.** While a cut keeps a sweep from ending, as in A7a, a machine that reboots answers no token that spans the gap. If it comes to lead, the shard refuses such
requests there, on any key, and weaker writes with ids if the gap is its region's own, until the heal or `trust-disks`. No script measures that.
