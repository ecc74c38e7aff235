# S10: `MSETNX` behind a script answered 1 and wrote nothing, or half

**Found by** an independent test of transactions and scripts.

**How it showed.** After a script of 998 commands, `MSETNX a 1 b 2` answered 1 and wrote neither key. After 997 it wrote only `a`. `MSET` and `DEL` could stop half way too.

**Cause.** A plain step was held to the limits key by key, and `MSETNX` ignored the errors of its own parts.

**Fix.** From version 6 a step is admitted whole, as a script's call was, and `MSETNX` passes on any error. `evaluate/fifth_version.go` replays older entries as they first ran.

**Tests.** `TestAStepBehindAScriptRunsWholeOrNotAtAll`, and `TestALogOfTheFifthVersionReplaysHalfOfAStep` for the old rule.

**Cost.** It waits for version 6.
