# L9a: A region vouched for a strong write that it lacked, which was then deleted

**Found by** a developer who was making or attacking a related fix.

**How it showed.** A shard was stopped in `ap` while the journal dropped a strong write. It came back, and while it was still copying a table it swept a later write and said so.
Then `us` and `eu` lost their disks. The strong log still had the first write, but no region showed it. Once a tombstone had been collected, a strong read
[took it for a deleted value](L21-strong-log-went-back.md) and removed it for good.

**Cause.** A region's word covers the journal up to a point, also the part that was dropped before the region saw it. [The sweep after a recovery](L9-two-regions-lost.md)
took that word, from a region that had kept its disks, to mean that it had those outcomes. They were only on their way to it.

**Fix.** A word says whether the region still awaits the past of what it skipped. Such a word lets the journal be trimmed as before, but vouches only if no stream has lost any of that past.
Withholding the word would let the journal grow for as long as a region with unshipped writes is away.

**Test.** `TestARegionDoesNotVouchForOutcomesThatAreStillOnTheirWay`. Without the fix its strong read gives nil.

**Cost.** A vector more in the word, which is a command of the strong log. A loss of disks just after such a word costs a sweep of the whole agreed table.
