# K65: Tests that failed now and then, and checks that could not fail

**Found by** one failed run of CI, and an independent review of the tests. The other failures were reasoned from the code, and none was reproduced.

| test | cause | now |
| --- | --- | --- |
| `TestEachCheckCanFail` | 3,000 answers did not ensure that the lie was told. | The fake counts its lies, and a run with under 20 is repeated more slowly. The first run with enough must catch one. |
| `TestTrafficFollowsTheMix` | It needed 30,000 answers a second, and the report leaves out those after the run's end. | It compares what the fake was sent with the rate, within the same 5%. It sends as many requests, at 10,000 a second. |
| `TestShopSellsThroughACut` | One late answer fails it, and other stages' clusters ran beside it. | It is unchanged, and runs alone as the stage `shop_cut`, which adds about 40 s. |
| `expect` in `test/cluster` | Its one attempt could fall in an election. | It repeats for 5 s after a passing error, and so no longer shows a brief refusal. The first answer must still be right, and a refusal that is demanded must come at once. |
| the fake of `bench`, and `transport`'s pair | They freed a port that was still dialled, or that they bound again. | `testport` holds a claim on it. |
| `expect` and `await` in `test/cluster` | A stock of 50 passed for 5, and on a secure cluster `BADTOKEN` passed for `OK`. | Replies match exactly, and on a secure cluster by whole words. |
| `TestAFloodFromElsewhereDoesNotEndASlowHandshake` | It skipped itself if slow, as it is when nobody is evicted. | Handshakes do not time out in it, or in the test of large greetings, and the eviction is demanded. |
| `known.Bug` | The symptom anywhere in the output excused every other failure. | Each failure must have a symptom (`TestAKnownBugHidesNoOtherFailure`). |

The last change showed that the scripts for A17 and A42 never healed their cuts. So they would have gone on failing once their bugs were fixed, and their copies were never compared.
The simulator still reports only the first failure of each kind.
