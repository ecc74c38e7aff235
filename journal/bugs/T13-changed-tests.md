# T13: The tests that changed with the last fixes of version 6

These are the existing tests that were changed or removed after 589c5d0e. A model that wrote none of those changes read each. A test that only lost its mark, or only gained an assertion, is stricter and is not listed.

| test | what changed | the second reading |
| --- | --- | --- |
| The tests of in-sync sets, with `two-at-once` and the fault `losePair` | They went with [the code](../in-sync-sets.patch). Three about a lone voter moved. | **Looser than it had to be.** `TestARegionThatLosesPowerInTwoStepsRecoversByItself` needs no set, and is back. `mayHaveGoneAlone` stayed in the code with no test, and has one again, with its mutant. |
| The fixture `alone` | Its machines die in turn. | **Looser than it had to be.** The load before the deaths went too, so the lone voter's region would have had no write of its own. That is back. |
| Five scripts about the time after an outage | They call `acceptEarlyStamps` before they write. | Weaker by design, since those writes [could be lost](D3a-one-slow-clock.md). They assert what they did, and R100's marked test demands the write with no such word. |
| `TestWorkThatDoesNotFitIsRefused` | It asks for ranks in a sorted set, since a `TTL` is no longer costly. | As strict. The old requests must now be served, in one pass. |
| The marked tests of R20 and R21 | They wait for weeks, and not for minutes. | As strict. The old scenes are now passing tests. |
| `TestALostWriteThatWasRepeatedCountsOnce`, `TestConcurrentIncrementsDoNotWrap` | They demand the right total, where they demanded the wrong one. | Stricter. |
| The marks of K15, and of a part of K5 | They are bugs, and not limits. | The same assertions. |
| `TestCtrlCReachesNoProgramOfARestartCommand` | It types at a real terminal. | Stricter. |
| `TestLeapsThatGainNothingDoNotFollowEachOther` | It follows a changed type. | The same bound, and two more cases. |
| `TestMergesGiveWayToALateLogUntilTheyAreFarBehind`, and the tests of the leeway | Merges are no longer put off, so three cases and three tests went. | As strict as the new rule allows. They were about speed alone. |
| `healthy`, in the tests of `status` | Its disks are declared local. | As strict. The new warning has a test of its own. |
| The tests of a full disk, of work, and of an outdated copy | They pass a count of shards, pay for earlier scripts, and write in the copy's version. | The same assertions. |
| The manual's checkout | It has two more steps to crash at, and demands an empty cart. | Stricter. |
| `TestAKeyThatNeverHasADeadlineIsWrittenAsBeforeLeases` | At version 6, a tally's origin may have new bits. | Looser by design. It allows those bits on any byte that could be an origin, but version 5 is still compared exactly. |
| The judge of expiry | It allows a split, and demands one where it is owed. X11's excuse is gone. | Stricter on what must go, and **looser on one rule:** after any correction a key may go sooner than its `TTL` said, even if the correction hid nothing. A write that goes is still judged by `mayHide`. It was not tightened. |
| The tests of a count's window | They came and went with that code, and F5v's mark is back. | As at 589c5d0e. The marked test of F5v for a hash went too, though that limit remains. |
| N7's marked test | Its writes arrive merged. | As strict. The old scene is now a passing test. |
| The mutants | Several follow moved code, and `unwitnessed-set-right` names a new test. | They break the same rules. They were not run again for this page. |

## The rows of T11 and T12 that had no second reading

| test | the second reading |
| --- | --- |
| `TestKeysThatMayHaveADeadlineWaitAfterAnOutageTooLongToBelieve` | As strict as the new rule allows. It still demands the read, and the strong write. |
| `lockOutlastsReboot` | As strict. The jump is still longer than the lock, and the mutant that believes the fastest clock has a test. |
| The checker's rule for a `PERSIST` that answers 0 | Right. It needs version 6, a deadline that the `PERSIST` need not have seen, a write that it may have found, and a reader without its token. |
| `test/console` | It only waits before it acts, and asserts the same. |
| The machine that was powered off a moment ago | It only adds an assertion. |

## What had been loosened since 18d0064d

| test | now |
| --- | --- |
| The simulated operators | [Strict again](T100-operators-struck-too-much.md). |
| `strike-running` | It fails if A82 shows in no round. |
| The eight scripts that run only at version 4 | One is back at the newest version, as `TestAStrongLogThatWentBackBringsNoReplacedLeaseBack`. The other seven still fail there, as [the rule](../../docs/expiry.md#the-rule) says that they must. |
| The mutant `map-erases` | Its old line has one again. |
| The marks of version 4's bugs in expiry | Not restored, since nothing more is mended in version 4. |
| The tests of P29 and P61, `slow_commit_test.go` and `download_pace_test.go` | Not restored. They follow rules that were changed on purpose. |
| The sleep in `logins.go`, the idle connections of `cluster.go`, the scripts' spread leaders, and the planted identities | **Still looser.** |
