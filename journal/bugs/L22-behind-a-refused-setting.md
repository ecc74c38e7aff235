# L22: Commands ran behind a setting that was refused before it was looked at

**Found by** a tester of the clients, on real processes.

**How it showed.** In one pipeline, `CONSISTENCY STRONG`, `AUTH` and `DECR` gave `NOAUTH`, `OK` and a causal decrement on the minority side of a cut. `SESSION` gave a stale read in the same way, and so did either inside `MULTI`.

**Cause.** Only a setting's own failure was remembered. One that was refused for want of a login, or in a transaction, never got that far.

**Fix.** Every refusal of a command is noted, whatever its reason, and also if a level came before it. A refused `RESET` counts too, and so does a setting that was too large to be read, which a second tester found. A refused `SELECT 0` does not, since the connection has that database anyway.

**Test.** `TestASettingCountsAsRefusedWhateverTheReason`, with the mutant `refused-setting`.
`TestNothingInATransactionIsApplied` used to expect a bare command to run behind such a `CONSISTENCY`. It now sends that command in the next pipeline.

**Cost.** None for a client that logs in first.
