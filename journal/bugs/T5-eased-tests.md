# T5: tests that the fixes eased, read again

**Found by** the review of 0b1e928.

Every change since 0b1e928 that took a line out of a test, the simulator's oracle or the checker was read by someone who had not made it, up to 376e02e.
So were the changes to the tests that first showed the bugs. The old form of each changed script was also run on the new code, but for the storms, the seeds and the very large ones.

## The old demand is unsafe

| test | it used to demand | why it must not |
| --- | --- | --- |
| `TestStruckMachinesDoNotFormARivalGroup`, `…WithARestoredOne`, `TestAPairThatWasStruckWhileCutOffLosesNoWrite` | service after two plain strikes | [L11](L11-struck-pair.md): the pair may be running. The first two now give the word that it is off, and demand the rest as before |
| `TestAVoterThatWasLeftOut…` (three), `TestAVoterThatWasCutOff…`, `TestAVoterThatWasStruckWhileCutOff…`, `TestAVoterThatWasTrustedAround…`, and the rows of `decide_test.go` that now say "if off" | that a plain strike or `trust-disks` goes round a voter in a cut | [L12](L12-lone-voucher.md). `TestInACutOnlyAVoterThatIsPoweredOffIsLeftOut` demands the refusal |
| `TestAStruckMachineThatStillRunsAnswersNoLaterToken` | a write straight after the strike | [L11a](L11a-struck-reader.md), as the mutant `early-strike` shows. Its bound is now the 15 s that is promised, counted from the strike |
| `TestEventualWriteWaitsForItsTokenOnlyIfItReplaces`, the two tests of fast clocks in `credible_test.go`, and the checker's rule for `BEHIND` | an eventual `SET` or `DEL` with a token from across a cut | [L19](L19-eventual-set.md). Increments and appends must still not wait, and the checker now demands more of the other writes |
| `TestAFalseWordForOneRegionSellsNothingTwiceInAnother` | nothing that is gone: it gives the word without the new flag | With `--risk-strong-writes` a false word still sells twice, [as that flag says](L13-word-in-strong-logs.md) |
| `TestARepeatTakesEffectAgainOnlyIfEveryCopyOfItsIDWasDestroyed`; `removal_test.go` on six machines | a second effect; regions with unequal copies | Those were [L18](L18-ids-lost-with-a-shard.md) and [L14](L14-too-few-copies.md) themselves |
| the oracle, while the best log is on a hung disk | service | [A4d](A4d-hung-best-log.md) |

## The old demand stays, as a test that is expected to fail

| test | it used to demand | now in |
| --- | --- | --- |
| `TestEitherMachineMayRebootBesideOneThatHasLongBeenDead`, `TestAMemberWithoutAVoteCannotStandInForOneThatHasIt`, and the oracle's `hasQuorum` | service in a cut. They still demand it in reach of the strong log, also on an empty disk | A11a: `TestARebootBesideALongDeadMachineInACut` |
| `TestAStoppedShardHoldsUpNoOther`, `TestAStoppedShardRefusesTokens…`, `TestARegionThatDiedPiecemealCanBeLeftOut`, `TestBlastRadius`, and the oracle's `exports` | checkouts and crossing tokens in a region that has a stopped shard | A1a: `heldback_test.go`, which also has the test that was deleted, and `TestBlastRadiusOfWhatIsHeldBack` |
| the oracle, while shards are stopped in two regions | strong requests in the third | A1a. **No test kept this, and the README did not say it.** It is now `TestAShardThatStopsInTwoRegionsRefusesNoStrongRequestInTheThird` |

## The old demand is met

| change | reading |
| --- | --- |
| Seeds strike a stopped machine as powered off, or plainly and then wait six seconds (`strikeStopped`) | The wait only lets the strike take effect before the machine returns. With plain strikes and no wait, as before, 200 seeds of `strike,strike-last,fast-strike,crash` passed |
| The "trusted" case of `TestAVoterThatWasLeftOutDoesNotOverruleALaterLog` struck the voter too | **So it only repeated "struck".** The other two machines now reboot first, and it demands a refusal until they are trusted |
| `TestANewLeaderCommitsNoWriteByVotersThatItsLogHasReplaced` heals in another order; three scripts `Sever` what they used to cut; `TestASnapshotOfAnAbandonedHistory…` has higher terms | Each keeps a script on the case that it is for. The old forms pass too, where they could be run apart from a shared helper |
| `TestALaterRecoveryOutranksOneThatWasNeverHeardOf` sticks its disk 290 ms later | Only its set-up moved, by the 0.3 s that [L3](L3-replaced-machine.md) costs |
| `TestAnAttemptAtAPausedNodeIsNotAppliedAgain` looks for a window of 20 minutes, and shortens a second constant | Both follow the code. It makes the longest delay as long as the window, where in production it is a tenth. With that constant left alone, the test fails with a double increment |
| `TestOnceLastsFifteenMinutes` expects an id to be gone after 45 minutes, not 37 | The 15 minutes that are promised are demanded as before, and ids now last 20 to 40 |
| A row of `TestAFamilyEndsWithItsKey` has one more byte | A table's keys now have a space of their own, beside its ids. The row is what is stored |
| An emptied store may keep 3 KiB in each log's header and 256 bytes more for a replica, not 1 KiB in all | Headers grow with recoveries. Rows, where a deleted key would stay, get less room than before |
| A second process of one name leaves the memento alone | It also refuses to run, so the memento stays true |
| A storm excuses a missed element that its own client has repeated | Only with the new option `repeats`, where a lost write may rightly come back |
| The two slow tests of [T3](T3-slow-tests.md), and the carts of [C1](C1-too-large-for-the-stream.md) | The same bytes and calls. The full-size deletion runs on three machines and now may not be refused, and a smaller one on nine |
| The checker's examples are judged with `FaultsUnknown`; the allowances of [T4](T4-allowances.md) | They are examples of replies. Availability has its own, which are stricter |

`TestStrangersCannotHoldPlacesOrMemory` is as it was at 0b1e928.

## After staged merges, and the storm's new oracle

A merge beside a table that serves is now [staged](A8a-replay-merge-and-leap.md), which changed the path of every test that merged. These too were read by someone who had not changed them.

| change | reading |
| --- | --- |
| `copyInto` brings the machine's own rows first, and `TestAPageOfSmallRowsThatMeetLargeValues…` looks in the new table | **Weaker.** The small rows then changed nothing, and in `…ThatReplaceLargeValues…` the page was refused. With a page's limit on effort taken out, every test of the package passed. Both now run for both kinds of merge, and both fail without that limit |
| `copyFrom` brings the machine's own rows | **Weaker** for the merge that goes straight into the table, which its users no longer reached. `TestARegionKeepsItsOwnIDsThroughACopy` and `TestTheLaterUseOfAnIDIsTheOneKept` now run for both |
| `TestATableDoesNotServeUntilTheStreams…` has two cases | As strict. "afterwards" is the old path, and catches `unfinished-replay`. "before" fails if the replay has no limit on effort |
| `TestARepeatFindsAWriteThatCameInAMergeThatWasGivenUp` and `TestAMergeThatIsGivenUpLeavesNoWriteWithoutItsID` stop the shard first | As strict: only their set-up moved, and each still catches its mutant. Their old set-up now leaves nothing, which `TestAStagedMergeThatIsGivenUpLeavesNothing` demands of rows, and now of ids too |
| `abandonAMerge` makes the shard lack a write for a moment | As strict. It demands the same strays, and `TestARegionThatIsBehindTwoNewEpochsWithStraysCatchesUp` still fails without its rule |
| A storm excuses a missed write if no disks have served since the read | The rule is right: disks that have not served since need not know what was given up. **But it was weaker in two ways.** A later miss replaced an earlier one, and so could get it excused. And a region that still served counted as not having served since the last look. Both are mended, and `TestAFewStorms` and 120 storms with `old,two,small,aimed` passed |
| The harness's map goes back with the disks | As strict. The end of a storm now also demands that every node has that map |
| Storms follow causes and deletions, and have the options `mixed`, `small` and `aimed` | Stricter. Without those options they draw no more random numbers than before |

## The tests that the later fixes of ids and floods changed

These too were read by someone who had not made the change.

| change | reading |
| --- | --- |
| `settlesOn` let its last strong read be refused for a second | **That eased every script, and not only the three that read just after a heal.** A refusal is now excused only within a second of a heal, when the copies may agree before a node has heard the others. Otherwise the read has one attempt, as before |
| `TestAFloodOfColdLargeKeysRefusesNoSmallOne` names two users | It demands more of that case, an answer at once. **But its old case, two clients of one user, still fails,** and nothing kept it. It is now known issue C10b: `…OfTheSameUser` |
| `TestAWriteThatSurvivesOnlyInTheAgreedStateKeepsItsID` wants `UNKNOWN` | One effect is still demanded, now also after a second loss. **The first reply is not,** and is now known issue L18f: `TestARepeatOfAWriteThatSurvivesOnlyInTheAgreedStateGetsTheFirstReply`. Nothing showed that the mark lasts as long as an id must, and now this test does |
| Storms with `repeats` send strong requests to counts, and repeat a write at its own level | Stricter |
| `stageLateAttempt` takes a machine and levels; the test of L4a has lost its mark | Its old callers get the same machine, levels and demands |
| `stageStruckAndRunning` waited for health before its last read | The wait was taken out again |

## The tests of full disks and of the drain

These too were read by someone who had not made the change.

| change | reading |
| --- | --- |
| `TestAFollowerWithAnExhaustedDiskKeepsItsLastRoom` has lost its mark, and gives the room back before its scene ends | Its load, its wait and its limit are as they were, and it now also demands a fresh answer at the follower, which catches `sits-out-serving`. It no longer demands that a node with no room is ready at the end, which one that serves nothing must not say |
| The drain's changes to backlogs, catching up, waitlists and pace | They only added tests. `TestQueueBehavesAsASliceDoes` is unchanged, and holds the new `Trim` to a model with no chunks, through checkpoints, skips and restores |
| `TestACompactionThatRunsOutOfRoomGivesItBack` is new | It fails if a compaction waits for room as before |

## Two mutants were dropped

Each takes out the second of two guards, and no test fails without it alone.

- `unrevealed-horizon` became `outdated-table`, which takes out both.
- `rivals` had a region say that it always vouches. By reading, one that does not also refuses to be copied, and ships nothing, which `uncompared` covers.
  With the mutant put back, the 19 scripts of lost histories passed, and no failure showed in five minutes of storms.

## The six from before 0b1e928

A reboot in a cut, a power cut short of a machine, and the oracle's three waits are among [the waits that stay](../waits-that-stay.md). Tokens on a shard that is passed or unswept
are known issues A1a and A7a. The rest wait for a healthy start, or follow from [writes that are destroyed](../destroyed-writes.md).

## Scripts that later fixes had disarmed

Seven mutants got through after [L11a](L11a-struck-reader.md) and [L1b](L1b-skipped-generation.md) were mended, since a second guard now caught what their scripts arranged. No limit was changed.

- `TestDeposedRegionalLeaderIsNotStale` also pauses for 2 s, within the leader's standing.
- `TestASnapshotOfAnAbandonedHistoryIsNotTakenForTheBestLog` gets its high terms from generations that were given out, and also runs with the register lost.
- `TestASnapshotThatSkippedAGenerationLoses` also runs with such generations, and `TestALaterRecoveryOutranksOneThatWasNeverHeardOf` runs eight seeds and not three.

## The re-armed scripts, the lone voucher's, and the stronger standing check

These too were read by someone who had not made the change.

| change | reading |
| --- | --- |
| The scripts of the section above | As strict. Three keep their old case and gain more. `TestASnapshotOfAnAbandonedHistory…` changed how it gets its high terms, and kept every demand; its old set-up still passes |
| `promised-term` and `reserved-generation` name another test | The mutants themselves are unchanged, and that test catches both. The new `promise-on-disk` and `lower-terms` are caught too |
| `TestAWordForAVacantSlotHidesNoNewcomersVote`, `TestANewcomerThatALoneVoucherLetIn…` and `TestAVoucherThatIsPoweredOff…` return early if the voucher waits | As strict about losses: with the mutant `moved-alone` all three go on, and fail with a lost write or a stale answer. **The first two no longer demand that the voucher serves beside a newcomer alone,** which [was unsafe](L12e-moved-alone.md). On sound code they demand only that the move ends once the machines return. The wait itself is demanded by a row of `decide_test.go` |
| `settlesOn`, in its present form | The value is demanded as before. Only `NOQUORUM` is retried, and only until a second after the latest heal of any link. That second is all that was lost |
| `giveRoom` now outlasts a restart | Stricter: a machine used to restart with part of its shortage forgotten |
| `damaged`, `one-way` and `strike-running` in the standing check, and the new `strike-pair` | Stricter. Each old round keeps its faults, waits and demands. `damaged` has a new round before them, so an old seed no longer picks the same victims |

## The tests that the fixes after f36b9a3 changed

Each was read by the tester who attacked its fix. All that are not named here are as strict as they were, or stricter.

| test | what was lost |
| --- | --- |
| The two tests of private ids | By design: [another user can take a write-only user's id first](L18p-id-that-depended-on-rights.md). Secrecy is tested as strictly |
| `TestRivalStreamsWaitUntilEitherIsEmptied` | That either rival may be spared after a strong read. That demand was [L18m](L18m-given-up-beside-its-repeat.md) |
| The storm's `emptyRivals` | With `old` it also empties a region that says that it is outdated, and does not check that it should say so. So a needless wait of that kind fails no storm |
| `TestReadsThatWaitTheirTurnShareOneTimeout` | It allowed no overdue read to wait, and now allows [a quarter of a second in all](A15-reads-that-waited-in-turn.md). In return it demands that sound ones are answered |
| The mutant `strong-orphan-early` | Only a unit test catches it now, and no script |
| The simulator's `placed` | It does not notice a map that survives only in the strong log, and is never taken again |
| `TestAFolderThatIsCopiedWhileInUseHasNoHole` | It passes with the mutant `inventory-in-log`, which another test catches |
| The mutant `strong-orphan-word` | It now takes out another mechanism. Its old form survives the test of A7b, since a late word ends that wait anyway |

Another tester read these later changes, and found them as strict but for [L18q](L18q-one-id-for-two-commands.md), which the second lets through:

- Two mutants got through once timing had shifted, and their scripts now run more seeds. `page-fence` is caught by one seed of 30, which is thin, and `yet-to-hear` by three of eight.
- `TestARepeatTellsNoValueToOneWhoMayNotRead` expected `NOPERM`, and now expects the write to take effect once and tell nothing.
