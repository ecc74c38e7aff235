# A4g: a move that a laggard leads stalls its log (open)

**How it shows.** Seed 100010440 with `--lasting`, at f384c64 with the fix for [A4h](A4h-unwell-leader-avoided.md). One machine was isolated, one lagged by 2.47 s, and the third was drained. Writes begun 20 s later ended `UNKNOWN` after 11 s.

**Cause,** as far as the trace shows. The leaver handed over to the laggard. That took the isolated machine's vote and let the newcomer in, at one lag for each step, and then handed over to the newcomer,
which bootstrapped the log before it had won an election. The log served again at once after that.

**Test.** None. Two scripts with the same faults, and lags of 2 to 3 s, failed no write.
