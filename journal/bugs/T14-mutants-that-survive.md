# T14: Eight mutants are no longer caught (open)

**Found by** a run of the mutants whose tests need no sockets. CI draws only 20 for each commit, and so had missed them.

**How it shows.** The tests of `early-strike`, `late-sibling`, `later-entries`, `secured-time`, `struck-glance`, `struck-reader`, `time-later-reservation` and `uncompared` pass with the mechanism taken out.
The mechanisms are all still in the code.

**Cause.** It was traced only for a ninth, `powered-off-lately`, whose test has been mended. A token's era now refuses a stale read by itself, which hid the older guard. The four about struck machines probably have that cause too.

**Until then** they are listed in `test/mutants/survivors.go`, which keeps them out of CI's share. A run of all the mutants still fails on them.
