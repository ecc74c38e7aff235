# L18w, L18x: A contested region acknowledged writes that its emptying destroyed (L18x is open)

**Found by** a developer, by reading [A28](A28-struck-region-and-ids.md)'s fix, and then in the simulator.

**How it showed.** A struck region returned with a contested write, and stayed apart. It went on acknowledging causal and eventual writes, in every shard, and told load balancers that it was ready (L18w).
None of them could show elsewhere, and `status` asked for its disks to be emptied. The writes that it had not sent before the contest go the same way (L18x). Both break P3, and until the emptying the copies do not converge.

**Cause.** A stream is sent whole and in order, so nothing passes a contested write. That shard then holds back the frontier for all.

| option | verdict |
| --- | --- |
| Let the contested write out | Counts it twice |
| Annul it | Built twice, and [gave wrong answers](L18t-value-put-back.md) |
| Cut it out of the stream, and rebuild the region's table from another's | Not built. Later records carry its cell too, as a running total, a reset or a merged publication, so each would have to be rewritten alike in every copy and relay. That is an annulment again |
| Refuse weaker writes until the region has been vetted | Refuses them in a cut that comes before the vetting, though nearly always nothing was lost |
| Refuse them while a write is contested (built) | Mends L18w, and costs nothing unless a write was really lost |

**Fix of L18w.** The leader that finds a contest says so every second, and that spreads through its region with the frontier (`frontier/contested.go`).
A node that has heard it within four seconds refuses weaker writes with `NOQUORUM`, and is not ready. The word only ever refuses, so one that is late or stale makes no answer wrong.

**What stays (L18x).** The region cannot know of a contest before it has reached the strong log and read its stream that far. A new leader must find it again, and cannot in a cut.
Writes that it acknowledges in those times, or before, are given up if it is emptied. They come back if a later strong write ends the contest.

**Tests.** `TestAContestedRegionTakesNoWeakerWriteInAnyShard`, with the mutant `write-off-writes`. `TestAContestedRegionBringsBackItsWeakerWrites` shows L18x, and is expected to fail.

**Cost.** A contested region serves no weaker write, against P10, until four seconds after the contest has ended. The frontier's message has two more bytes. Neither bug was ever in a release.
