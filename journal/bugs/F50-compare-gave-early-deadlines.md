# F50: `compare` gave deadlines that `PEXPIREAT` read as past

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** The wall clocks had stepped an hour ahead. An operator wrote a listed session again, with its `copy_deadline`, and it was gone at once, though it had 30 minutes left.

**Cause.** The list had deadlines by the cluster's time, and `PEXPIREAT` takes dates by the wall clocks. [F4b](F4b-backup-by-slow-clocks.md) had mended that for backups and exports only.

**Fix.** `compare` puts its deadlines off by the same rule.

**Cost.** Where the clocks differ, a deadline can be late by as much, as the tool says.

**Test.** `TestCompareGoesByWhatClientsSeeOfDeadlines`. The first case passes.
