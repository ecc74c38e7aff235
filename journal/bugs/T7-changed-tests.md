# T7: Tests that changed with local disks, echoes, overload control and one leader

This is from a reading of the changed fault tests since 29dfb6d9, by a model that wrote only those in the last two tables. It asked whether each old
test was wrong by the promises, and whether the new one is as strict. [T6](T6-changed-tests.md) has the changes before that commit.

| file | verdict |
| --- | --- |
| `sim/absent_test.go`, `after_recovery_test.go`, `bootstrap_test.go`, `full_disk_test.go`, `purge_absent_test.go`, `receipts_test.go`, `strikes_test.go`, `waits_test.go` | Stricter. Each script is unchanged and keeps its mark on undeclared disks. It must now also pass on disks that are declared local. |
| `sim/lost_disks_test.go` | Mostly stricter. Four marks of F10 went, and no stand-in operator may strike once the real disks are back. Two scripts now demand that a write is refused, and not a read with no token, which the member that stayed up may rightly answer. One script and one counter went with the second wait. A new `known.Limit` shows the case that cannot be told from a power cut. |
| `sim/purge_followed_test.go` | As strict. Its third write needed to be one that only `eu` had published, so it is now sent with no token. A new script has the old form, whose write is echoed and must be kept. |
| `sim/chain_test.go`, `cold_core_test.go`, `cluster/lost_disks_test.go`, `clients/` | They only add cases. |
| `sim/echo_test.go`, `cluster/partial_test.go` | Both are new, and were changed after a first failure. One demanded an echo that may rightly be late, and now writes until it gets one. The other raced its own limit of 3 s against a silence of 3 s. |
| `node/strain_test.go`, `table/hot_test.go` | They went with their code. `TestAHiccupRefusesNothing` and `TestAFloodIsAnsweredNearCapacityWithAShortQueue` hold the first one's two demands. |
| `promises/damage.go` | As strict. It may now damage the files of sorted runs too. |
| `console/shop.test.js` | It follows the shop, which now shows a moved user her old cart with a warning, and refuses her checkout. |

## Read by another model

| file | verdict |
| --- | --- |
| `sim/slow_commit_test.go` | Its limit of time assumed that no key is fetched twice, and failed three seeds of ten on unchanged code. It now counts the waits for the disk exactly, which is as strict for its purpose. Its limit of time is looser for the reads that fetch again. |
| `sim/scene_test.go`, `shape.go` | Scripts keep their leaders spread, as before. Half of the random seeds have one leader. As strict, but scripts skip the default of a region of three unless `LEADERS=shared` is set. |

## Read by a third model

| file | change and verdict |
| --- | --- |
| `sim/cold_rows_test.go` | The test of prefetching took the first keys for evicted, which was untrue in four seeds of twelve. It now picks keys that are cold, and demands that every one of them waits without a prefetch, where half did. Its assertions are as strict. It no longer happens to prefetch a key that is cached. |
| `sim/upgrades_test.go` | The machine that went back is now handed the map, and must not save its floor. The mutant `floor-map` had survived without that. It keeps every assertion, but no longer covers a machine that never gets the map. |
