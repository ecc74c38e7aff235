# T8: Tests that changed with scripts, several keys, in-sync sets and large repairs

This is from a reading of the tests that changed since 04c2d814, by a model that wrote none of them. It asked whether each is as strict as before, and
whether an easing follows a changed rule or hides a failure. It ran no test and no mutant. [T7](T7-changed-tests.md) has earlier changes.

No easing hides a loss or a wrong answer. One test now passes only with a setting that is off by default, and it is in the first row.

## Looser, or covering less

| file | verdict |
| --- | --- |
| `sim/heldback_test.go` | `TestAStoppedShardHoldsUpNoCheckoutOrTokenOfItsOwnRegion` lost its mark of A1a. Its script is unchanged, but it now runs with in-sync sets, so its shard goes on alone. **Its pass says nothing of the default,** which still has the bug. Three other scripts in the file, `outages/blast_test.go` and the standing check keep their marks. |
| `sim/in_sync_test.go` | It is new. Its two bounds on a write beside a dead or late member went from 70 to 110 ms when the allowance went from 40 to 80, so the margin is the same. [That rule changed](../in-sync-sets.md#what-failed) because `two-at-once` had failed, and the manual states the price. Its other changes add cases. |
| `consensus/download_pace_test.go` | It follows a changed rule. A refill is now shown to give way to writes that are 40 ms late, where 5 ms did, and the ceiling has doubled. Moves keep 5 ms. A new test pins a refill's pace at 4, 8 and 16 ms. So clients may wait longer beside a refill. |
| `stream/pace_test.go` | It follows a changed rule. One shard's pause of 25 ms became a bound on six shards together, at the same 15 MiB a second. A single shard may now fold faster. The bounds on rows and the three tests of turns and pauses are new. |
| `sim/scene_test.go` | Scripts with small pages run with no window, and so keep the timing that they had. But windows are now the default, and those scripts skip it. Only `large_repairs_test.go`, scripts with whole pages and random seeds have them. Scripts also keep in-sync sets off, as the default does. |
| `sim/copying_voter_test.go` | Its slow copies have no archive, or the member would need no snapshot. Its assertions are unchanged, but it does not try a copy that follows an archive. |
| `sim/lua_test.go` | It is new. `TestNoKeyExpiresInsideLua` went from 180 scripts to 72, and from 50 answers to 20, which is the same share. It has fewer chances to meet a deadline. A bound on a quick script beside a flood was tightened from 150 to 70 ms. |
| `mutants/table.go` | `map-erases` now breaks the line by which a running leaver describes its leftover. The old line is still reached after a restart, and no longer has a mutant. `strays-counted-anew`, `strong-orphan-window` and `span-mark`, which had survived, name other tests. The other changed rows follow moved code. |
| `large/replace.go` | This measures, and is no test. If the generator's first reads take too long, it now prints that and goes on, where it failed. A row that is missing for that reason must not be read as a good one. |

## As strict, or stricter

| file | verdict |
| --- | --- |
| `sim/followers_loss_test.go`, `founding_test.go` | Stricter. The mark of F53 went. One script heals 5 s later and now checks that it has reached its case, and another has one more assertion. |
| `sim/full_disk_test.go` | As strict. Its pages are smaller, so that its fault still comes during the copy. |
| `evaluate/rival_deadlines_test.go` | The mark of F5m went, and the assertion is the same. The test hands its table a changeover, so it does not show that a node makes one. `fixtures/changeover_test.go` does. |
| `sim/any_request_test.go`, `transactions.go`, `sim.go`, `backups.go`, `faults.go`, `lone_voter.go`, `mget.go`, `shape.go`, `simulate/main.go` | Stricter. They add several keys, scripts, counts of keys and the loss of two machines at once. No check was removed. |
| `verify/check/transactions.go`, `recorder/recorder.go`, `recorder/transactions.go`, `traffic/ledgers.go` | Stricter. The old checks are the same, and transfers between keys are checked too. About half of the blind transactions now go as scripts. |
| `backup/stopped_shard_test.go`, `cluster/stopped_shard_test.go`, `outages/blast_test.go`, `promises/lasting.go`, `promises/outages.go` | As strict. Those that need a stopped shard pin in-sync sets off, which is the default. Two new scenarios turn them on. |
| `outages/stage_test.go`, `bench/driver/carrier.go`, `bench/driver/loop.go` | No limit or rate changed. The generator reuses its goroutines and closes idle connections, and in every outage test it collects garbage less often. That leaves the nodes more CPU, so a gain across this change is not all theirs. |
| `examples/shop/checkout_test.go`, `process_test.go`, `sweep_test.go`, `web_test.go`, `world_test.go`, `console/shop.test.js` | They follow the checkout, which is now one script. Four cases of lapsed or late reservations went with their code. Every step is still crashed under the same audit. The stock must now be right before any sweep, and a killed shop's order must be paid, where either outcome passed. |
| `command/transaction_test.go`, `server/transaction_test.go` | They follow the new limit. Rows that refused a second key of one slot now refuse the 129th, or a key of another slot. `server/several_keys_test.go` has the cases that are allowed. |
| `command/table_test.go`, `interop/commands_test.go` | As strict. Their lists leave scripts to `script_test.go` and `TestScripts`. |
| `mutants/survivors.go`, `main.go`, `transactions.go` | Stricter. No survivor is left out any more. `transaction-extension` went with an argument that was always zero. |
| `cluster/erase_test.go`, `file_snapshots_test.go`, `sim/large_repairs_test.go`, `server/scripts_test.go`, `promises/bank.go`, `promises/scripts.go` | They lost their switches, and now test the default. The two audits can no longer skip themselves. |
| `table/table_test.go`, `cold_reads_test.go`, `cluster/security_test.go`, `bench/fake_test.go`, `sim/bank_test.go`, `promises/promises.go`, `several.go`, `transactions.go` | They add cases and checks. One script of `bank_test.go` had missed its shard, and now reaches it. |
| `agreed/reservations_test.go`, `evaluate/forecast_test.go`, `peers/peers_test.go`, `transfer/window_test.go`, `server/several_test.go`, `pebblestore/ceiling_test.go`, `clients/go_methods_test.go`, `cluster/dev_test.go`, `promises/cluster.go`, `bench/shop/books.go` | They only follow new names and signatures. |
| `regional/data_receipts_test.go`, `effort_test.go`, `repair_writeoff_test.go`, `spans_test.go`, `version_test.go` | The same. |
| `large/backup.go`, `rig.go`, `serve.go` | They gain options and figures, and judge nothing differently. |

Since that reading, the script in `sim/heldback_test.go` has its A1a mark again, with the default settings, and the run with in-sync sets is a test of its own.
`test/cluster/security_test.go` has gained one assertion. A second reader found both stricter.

`test/clients/routing_test.go` failed once on a slow machine, and the test was wrong. A waiting write was repeated after its 500 ms, on the connection that a read had just finished with,
and the test took the read to be behind that later write. It now looks only at the requests that came before the read. Nothing else in it has changed. A second reader found it as strict,
and noted an older weakness: a repeat can end the wait for the next call, so a slow run may pass before the read arrives.
