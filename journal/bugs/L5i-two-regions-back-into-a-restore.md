# L5i: Two regions went back after a restore, and one denied restored keys

**Found by** the developer who mended [L5h](L5h-back-to-before-a-restore.md), in the simulator.

**How it showed.** After a restore, `ap` was put on snapshots from before it, and `eu` on ones that were taken during it. `ap` recovered, and told requests with no token that restored keys did not exist.

**Cause.** L5h's first fix counted on a copy, but a region copies a table only if no stream can bring what it lacks. `eu` had the stream again, so `ap` needed no copy, and did not wait for it.

**Fix.** A region does not resume until it shows all that either other has trimmed from its streams (`showsAllTrimmedBy` in `stream/reconcile.go`). It already waited in that way for their collected tombstones.
A stream is trimmed only as far as every region has shown it, unless one has stalled past the bound. So disks that have not gone back, and have not stalled, wait for nothing more.

A tester of that fix had a restored region wait for a shard that had stopped in another. It now has its frontier pass such a shard, as a request would (`TestARegionThatMustShowWhatWasTrimmedWaitsForNoStoppedShard`).

**Test.** `TestTwoRegionsThatGoBackAfterARestoreDenyNoKey`, which used to be expected to fail, with the mutant `resume-behind-trim`.
The new rule also stops what the mutants `empty-table` and `outdated-table` let through, so those now take out both rules.

**Cost.** A region that recovers behind what one other has trimmed, and that needs no copy, now catches up that far before it serves. That needs its frontier, and so can wait for another of its shards: in that tester's script it served after 4.7 s, and not 0.9. In 19 other scripts of that kind nothing changed. No format changed.
