# A cut that outlasts the backlog

**Problem.** After such a cut the shard refused even eventual reads in all three regions, and each change of leader began the copy again.
A script showed three causes. Each region had dropped its backlog, the cut-off one too, so the two healthy regions had to copy *its* table. A table that was being copied did not serve.
And a copy belonged to one checkpoint of one leader. The choices below were reasoned about, and then built one way.

**A region never drops writes that no other region has.** They are the only copies outside a table, and dropping them is what made the healthy regions copy. The limit now
applies only to a stream that a second region already holds. The other is bounded by the disk, where writes are refused as at any full disk. Refusing writes at the limit instead would have
broken the promise that a cut-off region keeps working.

**The old table serves while the new one is staged.** It is a true, older state, so it answers every token that it covers. The swap can bring writes whose causes in other shards have yet to
arrive, so for a moment after it the shard waited for the frontier. That was [no moment](bugs/A8-refusals-after-a-copy.md).

**A copy goes on from a later checkpoint.** Keeping one checkpoint pinned on all three source replicas would hold their disks for as long as the copy took, and still fail if the source region did.
Cells merge in any order, so rows from a later moment do no harm as long as the streams are replayed from the earliest moment and nothing shows before the latest. The position is in the
receiver's log, so either end may change its leader, and the source may be the other region.

**Nothing is trimmed while a copy is wanted.** A later run on real processes still had both healthy regions copy. Our first guess was that they had counted as stalled just after
the heal; a script for that passed without the mend, which was dropped. In fact `ap` had trimmed its own stream while its source's checkpoint was on its way, so it could only merge.
Its leader was then paused, and a merge that is given up obliges the others to copy.

**Result.** On real processes, eventual reads in the two healthy regions after the heal went from 93-95% to 100% (`go test -tags outages ./test/outages -run Backlog`).
`TestACutThatOutlastsTheBacklogCostsTheOtherRegionsNothing` changes both leaders more often than a whole copy would allow.
