# T10: Tests that changed with the new names, the cold heal and the last mends

This is from a reading of the tests that changed since 3bdac738, by a model that wrote none of them. It asked whether each is as strict as before, and
whether an easing follows a stated rule or hides a failure. It ran no test and no mutant. [T8](T8-changed-tests.md) has earlier changes.

No easing hides a loss or a wrong answer. Two checks no longer fail on a wait for earlier disks, and they are in the first two rows. The first wait is a stated limit, and the second is an open bug.

The [change of names](../names.md) was compared by a program, which dropped the comments and took all identifiers as alike. In the 102 files of tests and
harnesses that it touched, no number or operator differs. The only strings that differ are a path, one message, and the names and lines that mutants quote. One test is new.

## Looser, or covering less

| file | verdict |
| --- | --- |
| `sim/lost_disks.go` | Looser, by a [stated limit](../lost-disks.md#what-no-rule-can-see). A log that waits for one lost disk and one laggard's used to leave the run stuck, and the simulated operator now strikes the lost disk. The laggard's is not struck, so the shard must still go on without a word for it, and the checks for losses are unchanged. The condition is a little wider than the rule in two ways. A named machine that is down counts as having an empty log, and the third's log may be longer only by entries that were never committed. A needless wait of those two kinds, beside a disk that really was lost, would now pass. |
| `promises/lost_disks.go`, `returns.go` | Looser, for an open bug. `strike-running` had failed on a needless wait. It now reports that wait as [A82](A82-rejoining-a-lone-voter.md), gives the strike that `status` prints, and still reads every planted write in every region. **So it no longer shows that this case recovers with no operator,** and its table says `known`. The allowance also covers the round with `trust-disks`, which does not need it today, and the run does not fail once the bug is gone. A marked script in the simulator does. |
| `promises/logins.go` | It follows a stated rule, and is looser in time. A token that needs a silent region is refused at once (P170), so the scenario sleeps for one timeout after a heal. The read must still give the new value. But it has its own timeout on top, so a heal that takes up to twice as long would pass there. |
| `promises/cluster.go` | It follows a stated rule. The standing check's clients close connections that have been idle for a minute, as the manual asks of those that send ids. No judgement changed. Its pool therefore no longer sends a write on a connection that has been silent for two minutes, which a node must refuse. |

## As strict, or stricter

| file | verdict |
| --- | --- |
| `sim/bare_test.go` | Stricter. Its snapshots are taken a second later, and its backlog is three times as long, so that the script reaches its case again. The assertion is the same, and a new one fails if the case is missed. |
| `clients/routing_test.go` | Stricter. Two waits now end on the call's own key, which a repeat of an earlier call cannot satisfy. That mends the weakness which T8 noted. The read at home is compared with every request before it, and not only the first ten. |
| `bench/shop/cart.go`, `readback.go`, `bench/bench.go` | Stricter. The read-back used to leave out every cart that had a write in doubt. Each line of such a cart must now have its last acknowledged version, or that of a write in doubt. |
| `regional/spans_outgrown_test.go` | It is new. Its second version puts the keys in both the span and a batch, beyond what the cursor reads ahead, under the same assertions. |
| `server/server_test.go` | As strict. It follows a changed message for a level before `PING`, and has one more case. |
| `cluster/node_test.go`, `cluster/security_test.go` | Stricter. No shard may be blocked straight after `init`, and three tools must end at a refused login, where one had to. |
| `documents/lists_test.go` | As strict. It finds the ids of bugs and limits in their new place, and the two lists must still be equal. It checks the quoted messages of every table, where there was one. |
| `interop/recipes_test.go`, `recipe.py`, `shared_client.py`, `libraries.js` | As strict. They run two of the manual's recipes as blocks of statements. Those must now bring their own imports. No assertion changed. |
| `mutants/table.go`, `several_keys.go`, `survivors.go` | Stricter. All 706 rows remain, and `leftover-unread` and `splice-revives` are new. The last survivor, `lone-late-word`, names another test and is no longer left out. One row had come to survive, and now breaks another call of the same function. The other changed rows follow moved code. |
| `sim/cold_core_test.go`, `damage_test.go`, `lost_disks_test.go`, `regional/expect_test.go`, `streams_test.go`, `replica/rows_test.go`, `server/transaction_test.go`, `throttle/throttle_test.go`, `host/caches_test.go` | They only gain tests. |
| `recovery/alone_test.go`, `check_test.go`, `decide_test.go`, `lost_test.go` | As strict. Their tables spell two words of a decision anew, and every row expects the decision that it did. |
| `replica/gap_test.go`, `sim/recovery_terms_test.go`, `waits_test.go`, `availability/availability.go`, `interop/expiry_test.go` | They follow a new type, or change only a message or a comment. |
| `sim/purge_absent_test.go` | Stricter. Its first assertion stays, and the script goes on to a second, in which the absent region returns only briefly. |
| `cell/splice_test.go`, `table/count_test.go`, `cmd/tidemark/version_test.go` | Stricter. A splice must now begin from a live cell, one test is new, and version 5's encodings are pinned. |
| `porting/lines_test.go` | As strict. It follows a reworded message, and still demands the count of 1. |
| `fixtures/fixtures_test.go`, `feed_test.go`, `model_test.go`, `main_test.go`, `previous_test.go` | Stricter. Every version's folders are still opened, and must now also give the right `DBSIZE` and `RESERVED`. The model takes in transactions. These tests now run a program that is patched in one line, to have the fixtures' host identity, so they do not try the real one. |
| `fixtures/archive.go`, `cluster.go`, `logs.go`, `main.go`, `scenarios.go`, `writes.go`, `testdata/mix_test.go` | They make fixtures, and gain scenarios. No earlier fixture has changed. |
| `large/replace.go`, `rig.go` | They gain an option and a figure, and judge nothing differently. |
