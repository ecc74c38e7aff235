# A12: a stall of five seconds sent a copy back to its first page

**Found by** the review of 0b1e928.

**How it showed.** A disk that stalled for six seconds in every forty never finished a copy that takes a minute.

**Cause.** Each end of a transfer gave up after five seconds without a request or a page, and could not tell a stalled disk from a dead peer.

**Fix.** An end that waits for its disk says so, for up to 25 s, which outlasts the time after which a hung node falls silent. Patience with real silence also grows by
a quarter of the copy's age. That alone was not enough: a copy that stalls while it is young never grows old.

**Tests.** `TestACopyOutlastsAStallOfItsDisk`, `TestACopyOutlastsAStallAtEitherEndButNotAHang`.

**Cost.** Requests and pages have one more flag. A source keeps its frozen view for longer when a receiver stalls or dies.
A receiver whose source dies waits a quarter of the copy's age longer before it turns to another.
