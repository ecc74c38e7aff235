# P61: `--insecure` sends a password without TLS (open)

**Found by** an independent reading of the promises against their history. The promise had been reworded so that its exception for nodes covered the tools too.

**How it shows.** `status --insecure` logs in to a listener that has no TLS. Without the flag it sends nothing.

**Cause.** A cluster may have users and no certificates, and the flag is how the tools reach one.

**Why it stays.** Without it, the operator of such a cluster could run no tool, not even to upgrade it. The released program has the flag.

**Test.** `TestNoFlagSendsAPasswordInTheClear` is marked as a known bug.
