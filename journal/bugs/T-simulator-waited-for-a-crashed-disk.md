# T: The simulator panicked when one fault crashed a machine that another waited for

**Found by** an independent run of 10,000 fresh seeds: 5320340 with `--lasting`.

**How it showed.** A nil pointer in the simulator's own `Machine.Durability`. The store had no part in it.

**Cause.** The fault `purge` waits until two machines have synced their writes, and then takes their snapshots. Faults overlap,
and another had just crashed one of the two. `Durability` allowed for a crash during the wait, but not before it.

**Fix.** A machine that is off never counts as durable, so the fault is called off as it is after a later crash. No other run changes.

**Test.** `TestAMachineThatHasCrashedIsNotTakenForDurable`.
