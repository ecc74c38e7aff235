# T3: tests that could time out on a busy machine

**Found by** the review of 0b1e928.

| how it showed | cause | fix |
| --- | --- | --- |
| `internal/harness/sim` took 8 to 17 minutes, on little more than one core | Few scripts called `t.Parallel` | `stageWith` does it for all of them. The package took 223 s on five busy cores. A script that measures the process's memory uses `stageAlone` |
| `TestBehavesAsTheMemoryStoreDoes` passed 15 minutes under the race detector | One value of megabytes made one block, which Pebble then overwrites a byte at a time whenever it frees it | It writes as many bytes in 300 rows, so each such batch still makes a table of its own. It took 44 s under the detector |
| `TestASessionOutlivesACallThatIsSentAtOnce` took 246 s on one core | Its two goroutines waited for each other 31,250 times, and each wait cost a time slice | The queue has room for 8,192 calls, and the reader waits only when that is nearly full. It took 0.5 s on one core |

The last still makes all of its 500,000 calls. With its bug put back, it failed 20 times of 20, as it did before the change.

**Cost.** The second no longer stores a single value of megabytes; `TestPowerLossKeepsAPrefixOfTablesAndLoggedWrites` has values of 130 KiB.

On two shared cores `internal/harness/sim` later took 26 of its 30 minutes, and over 45 minutes of CPU. So `scripts/test` now gives each package longer where there are fewer than eight cores.
