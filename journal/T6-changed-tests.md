# T6: Tests that changed with version 4

This is from an independent check of the changed tests, oracles and harnesses between 288c6e3 and 3452acad. It read the code and ran nothing.
It asked whether each old test was wrong by the promises, and whether the new one is as strict.

## Weaker at 3452acad

| test | change | verdict |
| --- | --- | --- |
| The seeds' oracle for followers | Once any shard has recovered, it allows any number of repeats. It judges order only by the last delivery, and not for removed entries. | A repeat is better than a gap ([F8](F8-follower-skipped-entries.md)). But this passes a cursor that never advances, and excuses an earlier wrong order. It also still exempts eventual `XADD`s. |
| `expect` in `test/cluster` | It matches exactly, but repeats a refused request for 5 s. | Stricter on values. Weaker where a request must be served during a fault. |
| `TestTrafficFollowsTheMix` | A third of the rate, and failed requests count towards it. | The old one depended on the machine. The new one passes if most requests fail, and compares the achieved rate with its own formula. |
| `giveUpSharedHistory`, `TestWriteWithTheTokenWins`, `troubleClocks` | They skew running nodes, whose stamps no longer follow. `Mislead` acts only at a start. | They were right, and no longer reach their scenes. |
| Two scripts in `credible_test.go`, `TestALaterTokenDoesNotHideALostWrite` | Their eventual `INCR` is now refused, or comes after the heal. | Nothing shows that an honest token is believed in a cut. The third's token can no longer pass the lost write. |
| `carriesTokensOverHTTP` | It has more rows, but the site's own cookie is not demanded on a 500. | That demand was right. Only the Python sites, which now catch no error, need the exception. |
| `TestSpansHealACutAndFailNobodyWhoStayed` | It waits a second for a collection. | The old one raced, and no promise names that instant. But its bound grew from 30 to 31 s. |
| `TestCheckout` | It releases nothing itself, but no longer demands that sweeps run out of work. | Stricter on stock. Only one case shows that an order leaves `watched`. |
| `TestAnEntryThatWasPassedAsATombstoneDoesNotComeLate` | The cursor first passes an entry. | That is for a mutant. The old case, from cursor `0`, was right and is gone. |
| The fixtures' generator | 2 shards for 6, a third of the load, and 10 busy logs for 16. | It was not wrong. Older fixtures are untouched. Version 3's are thinner, but add a fold and a mix of writes. |

All but the last were then made as strict as before, by the edits that the check proposed. `TestTrafficFollowsTheMix` differs from its
proposal: failed requests count against the rate, and late ones for it, so that it asserts no speed.

## As strict, or stricter

| test | change | verdict |
| --- | --- | --- |
| `TestReplies`, the reference model, `TestConcurrentTypesHideEachOther` | A removal takes only what it saw, and a hidden type stays. | They demanded losses. Still exact. |
| The checker's rule for `BEHIND`, and the tests of eventual writes, lanes, chains and the command table | Every eventual write waits for its token. | The old rule gave wrong answers ([F3](F3-eventual-additions.md)). Reads, and clients that stay, must still be served. A17 is wider, and its test has only `SET`. |
| Three tests of `ONCE`, `TestWhatAReceiptCosts` | Another command gets `ERR`. A receipt may have nine more bytes. | They demanded a wrong answer. The bytes are those of the new fields. |
| Three scripts of followers after a loss or restore | They demand the whole stream again, once. | The old rule left gaps. Still exact. |
| `MGET` at version 2, continued copies, a removed user's read, resumed imports and exports | They demand the mended behaviour. | They demanded bugs. |
| The checker of lifetimes | It excuses less skew, and no reservation that lapses early without any. | Stricter. It still excuses four fast or two slow clocks while a process is unsure. |
| The interrupted purge, `mustChangeMap`, `TestALostWriteFromAFastClockUndoesNoLaterStrongWrite`, `Durability`, the other uses of `Mislead`, two tests of backups | They reach their scenes in another way. | No expectation or seed changed. |
| The tests of spans against a replay | They moved, and ignore a life that began before the horizon. | Same seeds. That field is new. |
| `known.Bug`, `TestEachCheckCanFail`, the tests of strangers and breakers, `await` | Each failure needs its symptom, lies are counted, and evictions and refusals are demanded. | Stricter. A rerun does not depend on the result. |
| `TestShopSellsThroughACut` | It runs alone. | Its limits and load are the same. |
| The mutants | They follow the code. `expiry-stopped-stamps` went with its line. | No other was dropped. |

The other changes follow signatures, move code or add demands.

## From 3452acad to f2e30e12

A second independent reading found no test or mutant deleted, and three changes that were weaker. All three are mended.

| test | how it was weaker | mend |
| --- | --- | --- |
| The rules of deletion and expiry | Any addition to an empty key excused a missing item | A deadline must have come between the two |
| `TestSpansLeaveTheRowsThatAReplayDoes` | Sharing collected tombstones also hid a difference between two replicas of one log | Those must be the same, and no listener may lack a withdrawal |
| `TestSeedsWithUpgrades` | Starts at version 3 took half of those at version 2 | Twice the seeds |

Since then, `TestASpanWithAChangedBlockIsDiscarded` picks a byte whose change leaves the part readable. `TestTrafficFollowsTheMix` failed once by one
request, since its bound on the answers left out the views that were read after the last price. It now counts them. Neither change has had a second reading.
