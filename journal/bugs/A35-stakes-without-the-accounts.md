# A35: `trust-disks` did not say that a word ends the wait for accounts

**Found by** a tester of operations, as a lead that a developer reproduced.

**How it showed.** While strong writes with ids waited for a region's account, `status` advised `trust-disks --risk-strong-writes`. Without `--yes`, that listed no wait which it would end, and left out what a false word risks there: a repeated write that counts twice.

**Cause.** When [a word came to end that wait](A25-word-after-the-founding.md), the command's text was left as it was.

**Fix.** It lists the shards that wait so, says that only the flag makes the word count there, and with the flag states the risk.

**Test.** `TestTheStakesOfAWordNameTheWaitForAccounts`. It costs nothing.
