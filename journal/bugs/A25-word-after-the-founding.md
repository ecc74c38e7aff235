# A25: An operator's word did not end the wait for accounts

**How it showed.** Power failed everywhere and came back, and `ap`'s failed again 0.7 s after the strong logs had been founded. A true `trust-disks --risk-strong-writes us eu` printed that all shards served.
Yet 40 of 40 strong writes with ids were refused, until `ap` returned. The same word before the founding leaves no wait, but the founding is automatic. A later bootstrap under the word also began the 20 minutes again.
It took no race if `ap` was gone and struck: after an ordinary power cut in `us` the strong logs were then founded at once, and `eu` refused too.

**Found by** a tester who attacked the fix of [L18g](L18g-overtaken-in-a-stream.md), on real processes.

**Cause.** The agreed state kept the founding but not its doubt, so a word had nothing to act on. And the wait shared its timer with the watch for lost writes, which every bootstrap without proof renews.

**Fix.** The agreed state keeps the founding's doubt, and each member passes on the word for its own disk, as in a regional log (`agreed/orphans.go`).

- When the doubt ends, the wait is what it would have been had the word come first: that of the founding before, if any is left of it.
- A word counts only from a machine that took part in the founding and has not rebooted since. After a second power cut an operator speaks of that one, and the disks may have been restored before the first.
- Each founding has its own 20 minutes, which nothing renews.

**What stays.** If the trusted regions have rebooted since the founding, as in one form of the tester's case, the wait lasts until the heal or the end of those 20 minutes. So does that of an earlier founding. `status` says what ends it.

**Cost.** The strong log has a new command, and its header has grown. A false word with `--risk-strong-writes` can now also end a wait that has begun.

**Tests.** `TestAWordForALaterStartDoesNotLetARepeatOvertakeALostWrite` has the mutant `strong-orphan-late-word`. Those that show the bug are
`TestAWordEndsTheWaitForTheAccountOfARegionThatWasStruck`, `TestAWordThatComesAfterTheUncleanRecoveryEndsTheWaitForAccounts`, with the mutant `strong-orphan-word`, and `TestATrustedRecoveryDoesNotRenewTheWaitForAccounts`.
