# A48: while one region awaits its vetting, a strike of another ends no wait (open)

**Found by** a tester who attacked [A28](A28-struck-region-and-ids.md)'s fix on real processes.

**How it shows.** `ap` was struck with lost strong writes, which were repeated. It returned while `eu` was dying, and `eu` was then struck after another founding.
`us` refused strong writes with ids, and `ap` stayed apart, until `eu` was started. That breaks P38. Nothing was lost or wrong.

**Cause.** `ap` has a contested write, so its stream may not pass. `us` therefore cannot reach `ap`'s account, and `ap` gives no word in `eu`'s place.

**Why it is open.** A fix has not been tried. `us` would have to write off both regions on its own word, and each may hold a repeat of a write that the other has.
A mistake there is a double count, and this is a refusal that takes a real loss and the deaths of two regions in turn.

**Test.** `TestAStrikeEndsTheWaitsBesideARegionThatAwaitsItsVetting`, which is expected to fail.
