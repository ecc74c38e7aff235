# T3a: a test of power loss could hang for ever

**Found by** a developer who ran the tests on two cores.

**How it showed.** In `scripts/test` on two busy cores, `TestPowerLossKeepsAPrefixOfTablesAndLoggedWrites` stood still for 16 minutes, until it was stopped.

**Cause.** It runs on Pebble's file system in memory. There `Link`, `ReuseForWrite` and `Lock` each take a read lock twice, and deadlock if `CrashClone` asks for that lock in between. Only tests use that file system.

**Fix.** The tests wrap it, and keep those three apart from `CrashClone`. Each was already meant to be atomic beside it, so no state that a power cut could leave is lost.

**Test.** `TestALossOfPowerCanMeetAnyOperation`, which hangs without the wrapper.

**Cost.** None.
