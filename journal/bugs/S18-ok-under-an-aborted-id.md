# S18: `MSET` answered `OK` under the id of an aborted transaction

**Found by** an independent test of transactions and scripts.

**How it showed.** An `ATOMIC WATCHED … MSET` was aborted. A lone `MSET` with the same words and id then answered `OK`, and wrote nothing.

**Cause.** The two are one command to the ledger, and the kept nil was shaped as any reply of `MSET` is.

**Fix.** A lone step that gets that nil answers `ERR`. So do `MSETNX` and `EVAL`.

**Tests.** `TestALoneStepIsNeverTakenToHaveRunInAnAbortedTransaction`.

**Cost.** None. It needs no version.
