# A25: An operator's word did not end the wait for accounts (open)

**How it showed.** Power failed everywhere and came back, and `ap`'s failed again 0.7 s after the strong logs had been founded. A true `trust-disks --risk-strong-writes us eu` printed that all shards served.
Yet 40 of 40 strong writes with ids were refused, until `ap` returned. The same word before the founding leaves no wait, but the founding is automatic. A later bootstrap under the word also began the 20 minutes again.

**Found by** a tester who attacked the fix of [L18g](L18g-overtaken-in-a-stream.md), on real processes.

**Cause.** The agreed state kept the founding but not its doubt, so a word had nothing to act on. And the wait shared its timer with the watch for lost writes, which every bootstrap without proof renews.

**Tests.** `TestAWordThatComesAfterTheFoundingEndsTheWaitForAccounts` and `TestATrustedBootstrapDoesNotRenewTheWaitForAccounts`.
