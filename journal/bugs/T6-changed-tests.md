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

## From f2e30e12 to 8f851a16

A third independent reading went through every change since 288c6e3, and ran mutations where it was in doubt. No file of tests was deleted.

### Weaker, and mended

The product passes each mended test.

| file | how it was weaker | mend |
| --- | --- | --- |
| `bench/bench_test.go` | `TestTrafficFollowsTheMix` had failed by one request, as its bound left out the last views. The new bound also let in all of the audit's reads of views. | It subtracts those. |
| `evaluate/removal_test.go` | A late `EXPIRE` took the place of some refills, under the same seeds. And it passed with the fix of [F5r](F5r-refill-revived-expired-field.md) taken out, which only a script caught. | It plays both workloads, and seed 23,701, which catches that. |
| `sim/storm_test.go` | Once a key was redone, every miss of its region's elements was excused, for good. | Not one by a client that has read the element since. Seeds 11 to 70 pass with `returns,repeats,small`. |
| `sim/time_test.go` | Two scripts got a power cut for their kill, so the bug that was mended lost its own test. | Each runs both ways. |
| `sim/spans_test.go` | The test of 100 impatient scans went, with the wait that it demanded and its mutant `span-scan-places`. | It is back, without that demand. |
| `regional/spans_test.go` | `TestASpanWithAChangedBlockIsDiscarded` searches for a byte, which need not be in a block. | It must be. The test fails without the checksum. |
| `porting/source_test.go` | A hash took the place of the large string, for Valkey's sake. | Redis gets both. |
| `promises/service.go` | One miss now fails, but the checker's stalls excused any number, even all. | The old limits bound that excuse. `TestAStallExcusesOnlyAFewMisses` |

### Looser, because the old demand was wrong

| file | what it now allows | why that is right |
| --- | --- | --- |
| `sim/followers.go`, `world/copies.go` | Repeats, once the shard's strong log has written a region off. | That is a recovery (P110). A test shows that a cut and reboots excuse none. |
| `sim/storm_test.go` | A missed write or deletion may return by a redo. | P3 asks for it. Seeds 1 to 10 still pass without the excuse. The storm learns of a redo from the product, so only scripts judge which keys may be redone. |
| `evaluate/removal_test.go` | An item may go if it was found expired beside a refill. | It must stay gone (P90). Without the excuse, 8 of 60,000 seeds fail, and in each the item's own log had found it expired. |
| `sim/next_life_test.go` | `DEL` of an expired key is no longer harmless. | [F1d](F1d-deleted-after-expiry.md). Another script demands exactly what each removal takes. |

### As strict, or stricter

| file | change |
| --- | --- |
| `sim/abandoning_map_test.go` | The script is handed the map. A test on real processes demands that the region finds it. |
| `sim/vetting_test.go`, `backup/program_test.go`, `backup/stopped_shard_test.go` | They reach their scenes in another way, and demand as much or more. |
| `sim/survey_test.go` | It asks what a restore now asks, and then reads the key. |
| `sim/aside_test.go`, `sim/lone_voter_test.go`, `sim/writeoff_test.go`, `identity/members_test.go`, `promises/lasting.go` | They demand what they had expected to fail. |
| `check/service.go`, `faults/scenarios.go`, `promises/check_test.go` | They excuse fewer refusals. |
| `interop/libraries.js` | Methods that had to throw must work, and none may hide an error. |
| `regional/repair_copy_test.go` | The source in `TestAMergeUnderWayHasTheStraysOfItsSource` now has the whole claim of `ap`, with its stamp. Only the strays of `eu` still tell its two verdicts apart. |
| `host/watch_test.go` | It demanded that small disks lack room. Every size must now have it. |
| `logstore/damage_test.go` | It removes the new mark, so that the older evidence must suffice. It skips the ballast, which holds no data. |
| `mutants/table.go` | `expiry-mark-deletes`, `expiry-rebinds`, `struck-copy`, `missed-disk` and `span-freeze` follow the code, and were seen to be caught. `score-row-saving` and `segment-vouched` follow it too. |

### Known bugs and promises

The marked tests that are new since d1bce3a7 are those of F1, F10, F11, F29r, K5, K15, K27, K28, K30, K41, K43 and A48. Each demands the right
behaviour, and names its own symptom. All were seen to fail so, but for that of K41, which was only read, and depends on the speed of the machine.
Those of K59 (`client/middleware_test.go`), F4r and K21 were narrowed to what is still open.
That of A64 (`sim/heldback_test.go`) now takes `BEHIND` for its symptom too, and still fails on a wrong value.

Since d1bce3a7 only P56 has changed, back to its stronger wording of 288c6e3. P110 is still weaker than at 288c6e3: it allows repeats after a recovery or a restore.

### The other changed files

The reading agrees with the earlier verdicts on these. Those marked † have changed since f2e30e12, only to add demands, move code or follow the product's signatures and encodings.

| folder | files |
| --- | --- |
| `client` | `connection_test.go`, `lane_test.go` |
| `clients/python/tests` | `driver.py` |
| `cmd/tidemark` | `version_test.go`† |
| `deploy` | `alerts_test.yml`† |
| `examples/shop` | `checkout_test.go`, `process_test.go`, `web_test.go`, `world_test.go` |
| `internal/core/agreed` | `agreed_test.go`, `receipts_test.go`, `reservations_test.go`, `version_test.go`, `writeoff_test.go` |
| `internal/core/evaluate` | `evaluate_test.go`, `follow_test.go` |
| `internal/core/regional` | `bounds_test.go`, `chain_test.go`, `data_receipts_test.go`, `effort_test.go`†, `repair_outdated_test.go`†, `repair_rewrite_test.go`†, `streams_test.go`†, `version_test.go` |
| `internal/core/replica` | `gap_test.go` |
| `internal/core/scan` | `scan_test.go` |
| `internal/harness/bench` | `fake_test.go` |
| `internal/harness/dev` | `cluster.go`†, `options.go`† |
| `internal/harness/dev/devtest` | `devtest.go` |
| `internal/harness/known` | `known.go` |
| `internal/harness/sim` | `after_recovery_test.go`, `bootstrap_test.go`, `chain_test.go`, `cold_clear_test.go`, `credible_test.go`, `destroy.go`, `destroyed.go`, `followers_loss_test.go`†, `followers_test.go`, `founding_test.go`, `fresh_test.go`, `given_up_map_test.go`, `given_up_test.go`, `latewrite_test.go`, `left_running_test.go`, `levels_test.go`, `limits_test.go`, `locks_test.go`, `lone_voter_loss_test.go`, `maroon.go`, `mget.go`, `mget_test.go`, `model_phases_test.go`, `model_test.go`, `moves_test.go`, `purge.go`, `purge_forward_test.go`†, `purge_test.go`†, `receipts_test.go`†, `repair_test.go`, `reservations_test.go`†, `rest_test.go`, `returns.go`, `rollback_test.go`, `scene_test.go`, `shape.go`, `sim.go`, `tombstone_test.go`, `upgrades_test.go`†, `visitor_test.go` |
| `internal/harness/sim/world` | `call.go`, `clocks.go`, `drive.go`, `glance.go`, `grow.go`, `machine.go` |
| `internal/harness/verify/check` | `index.go`, `linearizable.go`, `model.go`, `reservations.go`, `service_test.go`† |
| `internal/harness/verify/history` | `history.go`† |
| `internal/model/cell` | `cell_test.go` |
| `internal/model/command` | `parse_test.go`†, `table_test.go` |
| `internal/model/hlc` | `hlc_test.go` |
| `internal/ops/aside` | `compare_test.go`, `copy_test.go` |
| `internal/ops/backup` | `call_test.go`† |
| `internal/ops/importer` | `importer_test.go`† |
| `internal/shell/server` | `chain_test.go`, `login_test.go`, `overdue_test.go`, `server_test.go`, `several_test.go`† |
| `internal/shell/transport` | `strangers_test.go`, `transport_test.go` |
| `internal/storage/changelog` | `changelog_test.go`† |
| `internal/storage/disk` | `settle_test.go`† |
| `test/backup` | `empty_test.go`†, `late_test.go` |
| `test/clients` | `conformance_test.go`†, `driver_test.go`, `go_driver_test.go`, `middleware_test.go`†, `routing_test.go`, `scripted_nodes_test.go` |
| `test/cluster` | `dev_test.go`, `feed_test.go`, `monitor_test.go`, `purge_test.go`, `security_test.go`, `stopped_shard_test.go`, `support_test.go` |
| `test/documents` | `lists_test.go` |
| `test/faults` | `full_cut_test.go` |
| `test/fixtures` | `cluster.go`, `fixtures_test.go`, `logs.go`, `reservations.go`, `scenarios.go`, `writes.go` |
| `test/interop` | `cluster_clients_test.go`, `expiry_test.go`† |
| `test/outages` | `bad_day_tally_test.go`†, `bad_day_test.go`†, `blast_test.go`, `stage_test.go` |
| `test/porting` | `lines_test.go`†, `redis_test.go`, `resume_test.go`, `support_test.go`† |

## From 8f851a16 to b58e0bf0

Another independent reading judged these changes, and the third reading's own mends, by reading only. It ran and mended nothing.

### Weaker at b58e0bf0

| file | how it is weaker | proposed mend |
| --- | --- | --- |
| `evaluate/redo_test.go` | It judged `MayRedo` exactly on 3,000 histories. That rule was wrong ([F10e](F10e-redo-deleted-without-its-cause.md)), but only 15 pairs of writes and a floor of 500 changed keys replace it. A wrong verdict on a longer history can pass. | Judge each history by the new rule. |
| `interop/libraries.js` | It adds a race, in which the test itself unlinks the first key of each read. So a `clear` that skips that key passes. | Also clear with no race. |
| `sim/strikes_test.go` | `TestAStrikeReachesAMachineThatStartsAfterIt` is rightly expected to fail, as [P38](P38-strike-missed-a-starting-node.md) is open again. But it also has seed 1 for 2, a read for a write, no wait of 30 s, and one restart for seven. | Keep the old scene too. |

The last two were then mended as proposed. The first now demands of every history that its redo removes and overwrites nothing, but still not that each possible redo is made.

### Looser, for a reason

| file | verdict |
| --- | --- |
| `sim/redo_test.go` | Given-up removals and nearer deadlines must now stay aside (F10e), which F10 lists. It is still exact. The lost strong write is now a `PERSIST`, as the new rule would hide `redo-published` behind an `HDEL`. |
| `backup/clocks_test.go` | One of six upper bounds grew from 2,700 to 6,300 s, a [recorded cost](F4b-backup-by-slow-clocks.md) of a fix. The lower bounds stand, and two restores must now warn. |
| `command/parse_test.go` | `FuzzParse` refused valid commands. Three ranges may now be reversed. Operations that it does not list take their count of arguments from the product's table, so it cannot find a mistake there. |
| `mutants/table.go` | `strike-untold`, `strike-revived` and the latter's test went with their code. A new script demands that an old strike lose no write of a region that returned. |

### As strict, or stricter

| files | verdict |
| --- | --- |
| `tidemark/version_test.go` | Only the summary of version 4 changed, which is unreleased. |
| `command/follow_cursor_test.go`, `outages/refill_test.go` | They follow or move code, with the same bounds and load. |
| `porting/resume_test.go` | The same demand must now outlast an import of another prefix. |
| `client/middleware_test.go`, `evaluate/follow_loss_test.go`, `regional/image_test.go`, `sim/next_life_test.go`, `sim/time_test.go`, `admin/waits_test.go`, `importer/importer_test.go`, `porting/clock_test.go` | They only add tests. |

### The mends of 6b952908

None weakens anything.

| files | verdict |
| --- | --- |
| `evaluate/removal_test.go`, `regional/spans_test.go`, `bench/bench_test.go`, `sim/time_test.go`, `porting/source_test.go`, `promises/check_test.go` | Stricter, and every earlier case stays. |
| `sim/spans_test.go` | Stricter. The test is back, though its mutant is not. |
| `sim/storm_test.go` | Stricter for elements. The excuse for a missed deletion after a redo was not narrowed. |
| `promises/service.go` | Stricter. Its README's "at most 5%" is not exact: stalls can excuse one miss among fewer than 20, and in a cut four, or 10%. |

## From b58e0bf0 to 189b9ccb

A further independent reading went through these four commits, and ran the mutant that they changed. Only 2ad67318 changes existing tests. None is weaker, and none was deleted.

| file | verdict |
| --- | --- |
| `sim/strikes_test.go` | The old scene of P38 is back, line for line, with its two seeds. K89's test is new. |
| `interop/libraries.js` | Stricter. The second `clear` has no race, so one that skips a key fails. |
| `sim/next_life_test.go` | It only adds F5v's test. |
| `evaluate/redo_test.go` | Stricter, but a redo that was never made still passed. |
| `mutants/table.go` | `time-awaits-sure-peer` applied again, but **its test no longer caught it**. Since [F4r](F4r-restart-on-fast-clocks.md), a restarted process goes by its machine's uptime, and needs no sure peer. CI does not run the mutants, so others may have gone the same way. |

### The gaps that were left, and their mends

| gap | mend | evidence |
| --- | --- | --- |
| `evaluate/redo_test.go` | It works out each history's verdict from the commands, their replies and the lifetimes. | All 3,000 agree. Six did not at first: a key that was emptied keeps its deadline, and is rightly not redone once that has passed. |
| `time-awaits-sure-peer` | Its test also has two regions lose power, on fast clocks. | The mutant is caught. |
| The storm excused a missed deletion after a redo. | The excuse is gone, since a redo only adds. | Seeds 11 to 50 pass with `returns,repeats,small`. |
| `span-scan-places` was missing. | It is back, as a scan that keeps its place. The wait that it first took out no longer exists. | It is caught. To take out the second look for room in `startScan` is not, by that test. |
| "At most 5%" in the standing check's README | It has the exact bounds. | |
| The seeds excused a follower's repeats after any recovery, or any loss of disks. | It takes both, or a write-off, or a claim of strays. P110 has its old words, and [those repeats](P110-entries-given-again.md) are a known issue. | A script shows that a power cut excuses none. |
| `TestANodesFastClockDropsNoKey` no longer reached `hasExpired`, since the importer puts its deadlines off. | It stays, and `TestTheImportersFastClockDropsNoKey` is new. | If `hasExpired` always says yes, the old one passes and the new one fails. |

## From 189b9ccb to 2d38d8f0

The same reading judged the changes that others made meanwhile. No test was deleted, and no promise changed.

| file | verdict |
| --- | --- |
| `evaluate/removal_test.go` | Looser in one rule, and rightly: an item that a first deadline saw may go when its key starts again ([F5x](F5x-first-deadline-bound-one-origin.md)). The old rule demanded that it stay, against P90. Another rule now demands that it go. |
| `sim/strikes_test.go` | The tests of P38a and K89 are no longer marked, and allow one answer where they allowed several. That of P38a has four scenes for one, and waits for the struck machine's sync before the power cut. |
| `sim/reservations_test.go` | Three tests first give their keys many notes, to reach what is left of K15. Their demands are the same. The old scene now must be answered. |
| `sim/slow_election_test.go`, `sim/moves_test.go` | Three scripts reach their scenes in another way, one with a lag of 120 ms for 300, since the old way needed [K90](K90-late-move.md). No demand went, and one was added. |
| `changelog/changelog_test.go`, `outages/leap_test.go` | The marks of F11 and K41 went, with the same bounds and load. |
| `interop/recipes_test.go`, `regional/repair_outdated_test.go` | They add cases. |
| `mutants/table.go` | `late-accept` went, and `late-in-queue` and `late-reactor` came. Its test stays. Three others follow the code. |
| `tidemark/version_test.go`, `stream/pace_test.go`, `cell/cell_test.go`, `service/snapshot_test.go` | They follow the product's signatures, and the encodings of version 4. |

A separate reading, up to 6da8b849, agreed, and found the mends above as strict or stricter. It named three gaps that stay:

- Two tests of lost reservations are not played on a key that has notes, which is now the usual case.
- No script drains a machine beside a laggard at the very moment of a death.
- Nothing on Linux covers the server's call of `WaitedSince`, which other systems need.

## From 6da8b849 to 7dc9cfd8

| file | verdict of the separate reading |
| --- | --- |
| `sim/marks_test.go` | Weaker: a new test lost its bound on the first write when its fix was made smaller. That demand is back, as a marked test of F1r. |
| `aside/copy_test.go` | The old demand hid a lost write. The new one accepts any finding for a plain cell with no later write, and should name one. |
| `sim/followers.go` | It also excuses repeats after `trust-disks`, and is still stricter than at 189b9ccb. |
| `evaluate/removal_test.go`, `clients/ending_test.go`, `agreed/reservations_notes_test.go`, `outages/full_refill_test.go` | Stricter. |

## From 7dc9cfd8 to 2f40ae29

A new independent reading judged these, the excuse of e41060ff, and the two gaps in the table above. No test was deleted.

| file | verdict |
| --- | --- |
| `sim/followers.go` | **Weaker, and restored.** No promise allows repeats after a true `trust-disks`, and one word for any region excused every shard for the rest of the run. Without the excuse, seed 6 of `TestMaroonedRegionsUnderLoad` failed. That was [K100](K100-true-word-restarted-followers.md), which is mended. |
| `sim/marks_test.go` | **Still weaker, and restored.** The marked test bounds the first write, but nothing bounded the `INCR` that follows. Its bound of a second is back, and holds. |
| `aside/copy_test.go` | It now names the finding for a plain cell too, and passes. |
| `sim/lasting_test.go` | **Weaker.** The mark on seed 1 covers any refusal of tokens from abroad beside a death and a lag. It has since gone, with the fix of [K91](K91-chain-into-a-slow-log.md). |
| `regional/data_pins_test.go` | As strict. The old tests pass zero for the two new times, at which nothing is overdue, and a new one gives real ones. |
| `tidemark/version_test.go` | As strict. Only the summary of version 4 changed, which is unreleased, and the changelog names the frames' new field. |
| `sim/mget_test.go`, `sim/time_test.go`, `sim/cold_core_test.go`, `mutants/table.go` | They only add tests and mutants. |

The same reading compared the promises with those of 288c6e3. None in the list is weaker. The manual stated four open bugs as if they were the design (A17, P110, P61 and F20), and now calls them known issues.

## From 2f40ae29 to 2a876811

The same reading judged the changes that others made meanwhile. No test was deleted, and the list of promises did not change.

### Looser, for a reason

| file | verdict |
| --- | --- |
| `sim/standin_test.go` | Its slow copy has 14,000 keys for 16,000, and equal round trips. Every demand and bound stands. It had also bounded the copy's rate, by accident and only from the nearer source ([K92](K92-a-slow-copy-taken-for-a-stall.md)). No promise gives that rate. |
| `evaluate/removal_test.go` | An item that any deadline saw, and not only a first, may go when its key starts again. Two other rules now demand that it go, as P90 does. |
| `regional/spans_memory_test.go` | It takes half as many keys again to pass a share of memory that has grown by half. Sizing and the changelog give the new share. |
| `pebblestore/ceiling_test.go`, `pebblestore/large_test.go` | Their searches now last 30 s, at the same rates and with the same verdicts. A new test demands that a burst start no compaction. |
| `server/cluster_test.go` | The same commands must get the same replies, each on a connection of its own. To run them behind a `MOVED` was bug F36, whose own tests cover one connection. |

### As strict, or stricter

| file | verdict |
| --- | --- |
| `sim/time_test.go` | A live key must be read, where a refusal was demanded (F48). One case is new. |
| `sim/lasting_test.go` | The mark on seed 1 is gone. |
| `cluster/exposure_test.go` | Its two tests of the password were changed and then put back, with a fix of P61 that would have stopped some clusters for an upgrade (P85). The third is new. |
| `clients/middleware_test.go` | It only adds cases. |
| `sim/after_recovery_test.go`, `world/machine.go`, `porting/support_test.go`, `tidemark/version_test.go`, `mutants/table.go` | They move code, add tests, or follow the product and the encodings of version 4. |

## From 2a876811 to 07aacb0f

None is weaker, no test was deleted, and the list of promises did not change.

| file | verdict |
| --- | --- |
| `faults/full_cut_test.go` | Stricter. The old test has lost its mark, with the same load and limit. The marked one for the load left on is new, and has not been run on this code. |
| `sim/hidden_extension_test.go`, `clients/doubt_test.go` | Stricter. Every earlier case stays. |
| `mutants/table.go` | Three rows follow the code, and `time-within-recalled` names a new test. This reading did not run them. |

## From 18d0064d to d3666af6

This is a model's reading, by one that wrote none of the changes. It went through every changed or removed line in the tests, the harness,
the clients' tests, `scripts/test` and the promises, and compared the names of all tests in the two commits. Unlike most readings above, it ran what it doubted.

### Weaker, and mended

| file | how it was weaker | mend, and what that showed |
| --- | --- | --- |
| `sim/clones_test.go` | K18's mark went, but the scene now stopped at the clones' refusal. | The old scene is back, and **still gives the wrong answer**: with no operator if the clones have copies of the disks, and after a strike if theirs are empty. [K18](K18-clones-replace-a-region.md) is now an assumption, with a marked test. |
| `sim/lost_disks.go`, `world/drive.go` | The stand-in operator struck whatever was asked, once any machine named had ever had a disk replaced. Scripts that play a power cut by restarting on the present disk counted too. So it could hide a needless wait. It cannot hide a loss, since the world decides which writes were destroyed before any strike. | It strikes only if most of a shard's disks in that region were lost or struck since the cluster was last healthy. Three scripts then got stuck; see below. |
| `promises/lost_disks.go` | The same, in the standing check. | The same rule. Two scenarios then got stuck; see below. |
| `promises/follow.go` | It excused `LOSTPLACE`, and so a start from 0, once any one disk had been replaced. That audit runs only where no write is destroyed, and any repeat used to fail it. | Nothing excuses it. |
| `sim/followers.go` | With leases, the inbox that expires could get any `LOSTPLACE`. The last read repeated a refused call, which could hide one. A skipped entry was excused if it came back during that read. | Each refusal must name a cause that the run allows, and the other two excuses are gone. The seeds still cannot tell whether an extension really brought an entry back; `test/expiry` judges that. |
| `sim/reservations_test.go` | The last look at the held stock came 500 ms earlier, and the look after its release later by two strong reads. | The old timing is back. `RESERVED` has its own script, which also shows that a command is refused until its version is active. Three deleted tests had shown that. |
| `sim/latewrite_test.go`, `sim/time_test.go` | One scene in each was changed to catch a mutant. The old scenes were right. | Both old and new are played. |
| `sim/own_stall_test.go`, `sim/hidden_extension_test.go` | Four scripts were kept to version 4, though leases pass them unchanged. One is the pause that lost extended keys. | They run under both rules. |
| `interop/recipes_test.go` | All libraries logged in as `default+eventual`, though only cluster clients are refused `default+strong`. | The others are strong again. |
| `tidemark/version_test.go` | It is skipped while the newest version has no fixtures, and so for good if nobody records them. | It fails in that case unless the changelog has an unreleased section. Meanwhile only the fixtures and the previous release's program guard the bytes of version 4. |
| `scripts/stages.sh` | A stage that passed, and then failed under `--again`, was skipped as passed by the next run. | A failure deletes the record. |

### The waits that the stricter operators found

Each is marked in its script. None loses a write.

| script | the wait |
| --- | --- |
| `TestARebootedMachineStillShowsThatAnotherWasReplaced`, and `replaced-returns` in the standing check | One machine is down while its region recovers without it. A second then goes back to an earlier disk, and the third reboots. Only one disk is lost, but the first machine has missed a founding and is taken for another. 18d0064d went on by itself. The manual lists such a disk as an older one, though P35's words suggest two real losses. |
| `last-copy` in the standing check | One machine is down and falls behind. A second goes back to an old disk, and the third reboots. Nothing shows which of the first two went back, so the wait is right. |
| `TestAMapThatReturnsToAClusterThatStartedEmptyLosesNothing`, `TestAMapThatWasGivenUpAndHasOnlyDrainedTheHoldersLosesNothing` | A map returns that names holders whose disks were emptied long before. Those disks were lost, so the wait is right. |

The first form of the simulator's rule was too strict. It did not count a machine that is restored to an image from while it was down, since that image is
its own disk. Two of about 700 fresh seeds then got stuck. Such a machine has fallen behind, and beside a real snapshot nothing shows which of the two went back,
so it counts now. A machine that has only lagged and rebooted could still leave a seed stuck in that way. About 1,000 more seeds showed none.

### Looser, for a reason

| file | verdict |
| --- | --- |
| `sim/heldback_test.go` | A1a's mark also accepts `UNKNOWN`, but only with the words that give A1a as its cause. The scene is the same, and must still fail. |
| `sim/expiry_test.go`, `sim/next_life_test.go` | Eight scripts run only at version 4. Played under leases, one cannot reach its scene and five differ as the manual says. **Two get a worse answer with no fault:** an `INCR` just after a deadline, beside a `PERSIST` just before it, gives 1 where it gave 1001. The manual says that too. |
| `evaluate/removal_test.go`, `evaluate/rival_deadlines_test.go`, `regional/data_pins_test.go`, `aside/copy_test.go` | They keep to version 4, whose rules they state. Leases have tests of their own. |
| `regional/spans_test.go`, `regional/repeats_test.go` | Leases are compared by what they show and by the next deadline, and not by their bytes. All else still is. |
| `docs/promises.md` | P29, P32, P35, P44, P61, P85, P110 and W16 are narrower, each as was decided. All now rest on the assumptions, which were known issues. |
| `sim/redo_test.go`, `sim/aside_test.go`, `recovery/decide_test.go` | The redo is deleted with its tests. Its known bug's two cases must now pass, and four decisions need the operator's order. |
| `cluster/compare_test.go`, `dev_test.go`, `hosts_test.go`, `node_test.go`, `replaced_machine_test.go`, `restore_test.go`, `rotation_test.go`, `security_test.go`, `successors_test.go`, `backup/straggler_test.go`, `faults/scenarios.go` | A strike comes before the recovery. All but `security_test.go` first demand that `status` asks for it. |
| `cluster/surroundings_test.go`, `truth_test.go`, `removal_test.go`, and the three files of `identity` | There is no `init --trial`. Small clusters get a planted identity, so `init` is no longer run beside a broken log or few files. |
| `peers/lanes_test.go`, `sim/chain_test.go`, `fresh_test.go`, `followers_test.go`, `mget_test.go`, `once_test.go`, `spans_version_test.go`, `upgrades_test.go`, `fixtures/tools_test.go` | What served at versions 2 and 3 is deleted, with its tests. The upgrades now start from version 4. |
| `evaluate/follow_loss_test.go`, `follow_test.go`, `sim/followers_loss_test.go`, `owed_test.go`, `backup/program_test.go` | `LOSTPLACE` is demanded just where a silent repeat was allowed, and then the same entries. |
| `client/connection_test.go`, `client/middleware_test.go`, `sim/levels_test.go`, `cluster/exposure_test.go`, `regional/repair_outdated_test.go`, `server/detour_test.go`, `interop/cluster_clients_test.go` | The marked tests of K19, K59, A17, P61, K23, W32 and F36r gave way to tests of the fix or rule that was chosen. K23's wrong count stays until it is set again. |
| `node/rules_test.go` | Package `stream` may now use a mutex, for findings that lanes share. The race detector covers it. |
| `mutants/table.go`, `mutants/survivors.go` | Nine rows name other tests, since the old ones missed them. CI's share leaves out three rows that still survive. This reading ran no mutant. |
| `documents/lists_test.go` | The README need no longer list each bug. |

### As strict, or stricter

| file | verdict |
| --- | --- |
| `scripts/test`, `scripts/lint`, `scripts/passed.sh`, `test/pool` | Every package is in a stage, and the shop's tests still run under the race detector. A failed process, a package that was not built or a stage that did not end fails the run. No skipped stage reads a file outside its inputs. This was read, and not run. |
| `sim/standin_test.go`, `sim/moves_test.go` | The scenes of 18d0064d stay, with every demand. The heavier ones are added, and bound what the promises do. |
| `cluster/support_test.go` | Stricter: `expect` makes one attempt. |
| `check/expiry.go`, `check/service.go`, `world/clocks.go`, `sim/storm_test.go`, `fixtures/rolling_test.go` | Stricter. |
| `sim/reservations.go`, `command/table_test.go`, `command/parse_test.go`, `server/refusal_test.go`, `interop/input_test.go`, `interop/libraries.js` | They follow new commands and rows, and are still exact. |
| the other changed files | They add cases, lose a mark, follow a signature, or name a page that has moved. |

## From d3666af6 to 6b55b568

The same reading judged what others changed meanwhile, including the commits that switch transactions and leases on. No test was deleted.

| file | verdict |
| --- | --- |
| `sim/brief_lifetimes_test.go` | The limiter that loses its deadline with no fault **still does**, and its mark has gone from a bug to an assumption (F5v). The script is the same. |
| `sim/hidden_extension_test.go`, `marks_test.go`, `next_life_test.go`, `rivals_test.go` | Stricter. The marks of F1, F1r, F5x and F5v's other case went, from unchanged scripts. Version 4 still has those bugs, and no test shows them now. |
| `evaluate/evaluate_test.go`, `evaluate/rival_deadlines_test.go` | They follow leases, and are exact. F5q's key now shows its lifetime, and its field must go then. Before, it showed none and the field had to stay. |
| `expiry/judge_test.go` | A `DEL` of an emptied key now replaces the lifetimes that it saw, as in the product. That adds a demand, and widens two excuses by the same case. The rule for backups is new. |
| `docs/promises.md` | P51 allows a whole transaction. P90 now states W31's exception, and promises more of a refill. P110 allows `LOSTPLACE` after a late extension. P160 and P161 are new. |
| `promises/wire.go`, and the tests of transactions | Stricter. The skips are gone, and a refused transaction must still change nothing. |
| `sim/followers_loss_test.go`, `sim/spans_test.go` | As strict. One read with no token where another machine had taken the write, and the other drained a machine that lacked the shard. Their demands are the same. |
| `sim/transactions_test.go` | It follows leases. A strong transaction beside a weaker extension that is on its way answered `[1 6]`, and now answers `[0 1]`. The count must still end at 6, with no deadline. |
| `mutants/survivors.go` | **Looser.** CI's share also leaves out `transaction-extension`, which that test caught, and `span-mark`, which was run and does survive. No test is known to guard either line. |
| `sim/founding_test.go` | Looser by a second, in which a leftover may still be on its way to being set aside. The data is whole meanwhile, and no promise names that instant. |
| `sim/lost_disks_test.go` | These tests are all new since 18d0064d. A case of four machines and eight shards became five and five; the old size was run once more, and passes. `status` must now name the whole region, since one suspect disk holds a shard. Four marked tests show what is left of F10. |
| `sim/carry_test.go`, `leases_test.go`, `any_request_test.go`, `regional/repeats_test.go`, `server/harness_test.go`, `server/transaction_test.go`, `expiry/play_test.go`, `mutants/table.go` | They add cases, or follow the code. |

### Files that the tables above do not name

The list of changed files was matched against this page afterwards, by a model that wrote only the marks and the link among these changes.

| file | verdict |
| --- | --- |
| `sim/purge_test.go`, `sim/purge_followed_test.go`, `backup/stopped_shard_test.go` | Only a mark changed, from `known.Bug` to `known.Limit`, with the same symptoms. |
| `sim/read_rounds_test.go`, `sim/time_outage_test.go` | Stricter. Marks went from unchanged scripts, and one became `known.Limit`. |
| `sim/time_version_test.go` | It is now `dates_step_test.go`, and runs with no mark at the oldest version that is still served. |
| `cluster/monitor_test.go`, `cluster/stopped_shard_test.go` | As strict. `expectAtOnce` became `expect`, which now makes one attempt. |
| `faults/faults_test.go`, `promises/several.go` | Stricter. They add a scenario and an audit. |
| `sim/main_test.go` | A lower soft limit on the tests' own memory, which no check reads. |
| `backup/older_test.go`, `faults/full_cut_test.go`, `promises/README.md` | Only comments and prose. |

The line that lets the operator strike in `last-copy` came from the model that made the reading above, so this one checked it. It eases only that model's own stricter rule,
and the scenario passes on the seed that was stuck.
