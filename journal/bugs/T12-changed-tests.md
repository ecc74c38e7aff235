# T12: The tests that changed with the work on speed

## A total that a script rounded

**Found by** `TestPromisesHoldUnderFaults`, once. Two strong increments of one tally answered 24019198012642624 and 96076792050570560, each one less than was right.

**Cause.** The test was wrong. A sixth of its strong operations go as Lua scripts, and both of these did. Lua's numbers are doubles, as in Redis, so a total above 2⁵³ is rounded on its way back. The stored count was right.
A tally's increments are powers of four, and the 28th passes that bound.

**Fix.** A tally that takes strong writes gets 27 increments, and not 30.

## Each change

| test | what changed | the second reading |
| --- | --- | --- |
| `verify/traffic/keys.go` | As above. | Right, and as strict. |
| `TestColdKeysAreNotReadInTheCore` | Borrowed keys count with fetched ones, to prove that the keys were cold. | As strict. Its limit on the core's reads is the same. |
| `TestALogGivesUpOnItsKeysOnlyWhenTheDiskIsSilent` | A log waits a second, however few its keys. | As strict as the new rule allows. |
| The test of too long an outage | It demands a refusal in a cut. | As strict as the new rule allows. |
| `lockOutlastsReboot` | The clocks jump by five minutes, and not thirty. | Justified, but no test then noticed if the fastest clock was believed. |
| The test of a range's price | It no longer demands what D60 mended. | Slightly looser than it had to be. |
| R20's marked test | It is split, since one half now passes. | The marked half is as strict. The other did not check that `status` asks for its strike. |
| The judge of expiry, and the checker's rule for `PERSIST` | Both were tightened. | Stricter. |
| `TestRegionsCatchUpAfterAShortCutOverLinksThatAreHalfUsed` | Its link and values are ten times as large, since pings and reports nearly filled the old link. | The new form fails on the old code. The old form still fails, so it stays as the marked test of [A402](A402-links-of-one-megabit.md). |
| `sim/chain_test.go` | Five lines about braids went. | As strict. |
| The test of a machine that was powered off a moment ago | It also demands that no write is taken until standing has lapsed. A token's era had come to hide its mutant. | It only adds an assertion. |
| `test/console` | The test of slow requests first waits until an earlier strong read's second has passed. | It asserts the same. Its author wrote that. |
| The tests of braids | They went with [the code](../braids.patch). | Not needed. |
