# V11: `PARTIAL` left out writes that were made after the heal

**Found by** an independent test of the clients.

**How it showed.** For 2 s after a heal, an item that was added in `ap` and removed in `us` with `PARTIAL` stayed in the cart for good.

**Cause.** A region counted as away until its backlog was nearly in, and all that time every token was cut at once.

**Fix.** A node notes the time at which a region was last away. Only writes from before then can be left out. If the region is heard, even those get a second to arrive, or half of the request's time.

**Cost.** During a long heal, a user who has written in the returning region since the heal gets `BEHIND` elsewhere, even with `PARTIAL`. One whose writes are older waits up to a second for each request.

**Test.** `TestAPartialCallLeavesOutNoWriteThatIsOnItsWay`.
