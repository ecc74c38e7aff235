# A34: `status` called a region minutes behind at the first write after a rest

**Found by** a tester of operations, as a lead that a developer reproduced.

**How it showed.** After two idle minutes and one write in `us`, the nodes of `eu` said for a moment that they were two minutes behind. A `status` in that moment was not healthy, and the metric of lag had the same spike.

**Cause.** The figure was the distance from the frontier to the latest write known of. An idle cluster commits nothing, so the frontier was still at the write before.

**Fix.** A node notes when it last had all of a region's writes, having heard that region and had them for the 1.5 s before. It reports no more than the time since then (`node/lag.go`).
A cut does not count as such a lull, so a backlog is reported in full, and so is a write that stays on its way.

**Tests.** `TestTheFirstWriteAfterARestIsNotReportedAsLag` and `TestACutIsNotTakenForARest`.

**Cost.** None to requests, which do not use the figure. It can still be too high for a moment if the first write comes within 1.5 s of a node's start, or of a heal.
