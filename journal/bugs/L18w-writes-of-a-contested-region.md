# L18w, L18x: A contested region acknowledged writes that its emptying destroyed (both mended)

Contests are gone: a struck region now [purges](L34-lost-write-out-of-order.md) its lost publications, and sends all its weaker writes. The first fix is kept here for the record.

**Found by** a developer, by reading [A28](A28-struck-region-and-ids.md)'s fix, and then in the simulator.

**How it showed.** A struck region returned with a contested write, and stayed apart. It went on acknowledging causal and eventual writes, in every shard, and told load balancers that it was ready (L18w).
None of them could show elsewhere, and `status` asked for its disks to be emptied. The writes that it had not sent before the contest go the same way (L18x). Both break P3, and until the emptying the copies do not converge.

**Cause.** A stream is sent whole and in order, so nothing passes a contested write. That shard then holds back the frontier for all.

| option | verdict |
| --- | --- |
| Let the contested write out | Counts it twice |
| Annul it | Built twice, and [gave wrong answers](L18t-value-put-back.md) |
| Cut it out of the stream, and rebuild the region's table from another's | Judged impossible then, and built later as the purge. The guess was: later records carry its cell too, as a running total, a reset or a merged publication, so each would have to be rewritten alike in every copy and relay. But the write-off keeps those records in one log, so there is no other copy |
| Refuse weaker writes until the region has been vetted | Refuses them in a cut that comes before the vetting, though nearly always nothing was lost |
| Refuse them while a write is contested (built, and since removed) | Mends L18w, and costs nothing unless a write was really lost |

**The first fix, of L18w alone.** The leader that finds a contest says so every second, and that spreads through its region with the frontier (`frontier/contested.go`).
A node that has heard it within four seconds refuses weaker writes with `NOQUORUM`, and is not ready. The word only ever refuses, so one that is late or stale makes no answer wrong.

**What that left (L18x).** The region cannot know of a contest before it has reached the strong log and read its stream that far. A new leader must find it again, and cannot in a cut.
Writes that it acknowledges in those times, or before, are given up if it is emptied. They come back if a later strong write ends the contest.

**Tests.** `TestAContestedRegionBringsBackItsWeakerWrites` showed L18x, and now passes. `TestARegionThatPurgesLosesNoWeakerWriteInAnyShard` writes all through a return.

**Cost of the first fix.** A contested region served no weaker write, against P10, until four seconds after the contest had ended. A purge refuses only in its own shard, for one copy of a table.
