# T11: the tests that changed with version 6

Each was read by someone who had not written the change, unless its row says otherwise.

| test | what changed | the second reading |
| --- | --- | --- |
| `sim/any_request_test.go` | Its generator no longer spells a transaction within a transaction, which could hang it. | As strict. |
| `sim/leases_test.go` | The changeover goes from version 4 to 6, and not to 5. | The same assertions. |
| `sim/shape.go` | Two thirds of the upgrade seeds start at version 5. | The first form gave version 4 no overlapping faults. That is mended. |
| `sim/clones_test.go` | The token's test lost its mark, and a new marked one covers reads with no token. | Stricter. |
| `TestTheFencesOnAnUnprovenDiskCoverNoToken` | It now has a strike. | The same assertions, but it no longer covers that token being served with no operator. |
| The simulated operators, in `sim` and `test/promises` | They strike whenever a token shows a loss. | **Looser.** They would hide [R2a](R2a-token-refused-after-a-strike.md), which has a marked test of its own. They are [strict again](T100-operators-struck-too-much.md). |
| `sim/full_deletion_test.go` | Exhausted disks with no backlog now take deletions. | Weaker by design. It still demands a refusal when they are spent or have a backlog. |
| `sim/overload_test.go` | A wait for a place counts as a refusal. | Its two checks for none are stricter, but it no longer demands a real refusal. |
| `sim/erase_test.go` | Its helper carries marks over restarts. | As strict. |
| The throttles' grid | A floor fell from 70% to 50%. | **Looser.** The floor is back as the marked test of [V40](V40-flood-beside-a-delay.md). |
| The simulator's checker | At version 6, a `PERSIST` that answers 0 may bring a key back. Three seeds had failed. | The new rule needs it. **It excused too much:** a `PERSIST` from before the upgrade counted, and so did one that had not found the key. Its reader has ruled out the first, and the second wherever the history shows it (`TestAPersistThatWroteNothingBringsNoKeyBack`). [T13](T13-changed-tests.md) has a reading of that. |
| `test/expiry` | The excuses for a loss are gone. | It accepted three wrong answers, [X7](X7-upgrade-revived-increments.md) to X9, and was then tightened. A third reading found it stricter on loss, but [looser in five ways](#the-judge-of-expiry), of which three are mended. |
| F24's marked test | It uses many processes. | Nothing replaces its variant with `Merge`. |
| `TestABackupAfterAReleaseHasTheCauseOfEachWrite` | Its cause sometimes left the region, and the marked bug then did not show: 4 runs of 10 on busy cores. It now waits for the cut to hold, and for the shard to stop, and showed it in 12 of 12. | As strict. Only the scene changed, and `stop` does for its other callers what it did. The 3 s sleep cannot hide the loss: if the cause gets out all the same, the marked test fails. |
| The clients' `overlaps` case | Its user now brings a cookie. | **Weaker.** A first visit with 150 overlapping responses is no longer covered, and that is a part of F24. |
| `test/fixtures` | It runs both earlier releases beside this one. | Stricter. |
| `test/promises/README.md` | It names the scenarios on local disks, and says that two of them mount volumes. | It adds no allowance, and agrees with `local_disks.go`. |
| `TestKeysThatMayHaveADeadlineWaitAfterAnOutageTooLongToBelieve` | In a cut it demanded that a write to a key with no TTL is served. It now demands a refusal, since that write [could be lost](D3a-one-slow-clock.md). | See [T13](T13-changed-tests.md). |
| `lockOutlastsReboot`, in `sim` | Its clocks jump by five minutes past a lock of one, and not by thirty past ten. A jump of thirty is no longer believed, and has a passing test of its own. | See [T13](T13-changed-tests.md). |
| R20's marked test | Its case of one disk at a time now passes, and has moved to `sim/redo_one_by_one_test.go`. | It struck without checking that `status` asks for that. It now checks. |
| `TestATransactionSkipsRemovedScoresOnlyAFewTimes` | It demanded that pricing within a transaction counts nothing, which was [a bug](D60-pricing-changed-an-entrys-effort.md). Another test demands that outside one. | **Looser than it had to be:** the exact count within a transaction went too. That is back. |

## The judge of expiry

| what was looser than at 36e9715b | verdict |
| --- | --- |
| The rule that the latest lifetime keeps what was added unseen was gone. `mayHide` took its place, but gives way to any later `DEL` of a TTL. | It is back, and holds for 20,000 histories. |
| Any `DEL` excused a key that went before its `TTL` had said, even one that found nothing and knew of no lifetime. | The earlier condition is back, and holds for 20,000 histories. |
| No random history played version 5 alone, though clusters stay at it until they upgrade. | The judge of 36e9715b passes on 10,000. `TestHistoriesOfTheFifthVersionPlayAsTheyDidInItsRelease` now compares every write and answer of 600 with that commit's. |
| A write may last as long as its log's earlier ones. | Looser by design: it is the first doubt of [the rule](../../docs/expiry.md#the-rule). |
| A choice may cover a write from before the life that it found, or one that it found expired by a deadline that had been moved. | Looser by design, by rules 1 and 5. |

The last two can only excuse a key that lasts too long, and never a loss.
