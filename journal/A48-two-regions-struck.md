# A48: while one region awaits its vetting, a strike of another ends no wait (open)

**Found by** a tester who attacked [A28](A28-struck-region-and-ids.md)'s fix on real processes.

**How it shows.** `ap` was struck with lost strong writes, which were repeated. It returned while `eu` was dying, and `eu` was then struck after another founding.
`us` refused strong writes with ids, and `ap` stayed apart, until `eu` was started. That breaks P38. Nothing was lost or wrong.

**Cause.** The annulments must be shown in both other regions before `ap`'s writes may pass. Until they pass, `us` cannot reach `ap`'s account, and `ap` gives no word in `eu`'s place.

**Why it is open.** A fix has not been tried. To vet `ap` without `eu`, `eu` would have to be kept from showing `ap`'s stream until it had the annulments, and it may also hold a lost write or a repeat that neither other region has.
A mistake there is a double count, and this is a refusal that takes the loss of two regions in turn.

**Test.** `TestAStrikeEndsTheWaitsBesideARegionThatAwaitsItsVetting`, which is expected to fail.
