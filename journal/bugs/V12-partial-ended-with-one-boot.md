# V12: `PARTIAL` stopped working when one machine of a lost region booted

**Found by** an independent review, on real processes.

**How it showed.** Users who had been served with `PARTIAL` got `BEHIND` again as soon as one machine of their region was heard, though it could not send their writes.

**Cause.** The absence ended once any machine was heard and no lag was known.

**Fix.** There is no end to get wrong any more. A write is missing for as long as it has not come, if it was made before its region was last away. A region is away while half or more of its machines have been silent for 3 s.

A test of the fix found that a node forgot the absence when it restarted. From version 6, each holder reminds its region's nodes once a second, until the missing writes have come. It is still forgotten if all restart together.

**Cost.** The first such request at each node waits a second. If nothing comes in that time, later ones do not wait.

**Test.** `TestEveryNodeServesAStrandedUserUntilHerWritesCanCome`, `TestANodeThatRestartsAfterAnOutageServesAStrandedUser` and `TestPartialCallsGoOnWhileARegionIsHeardButSendsNothing`.
