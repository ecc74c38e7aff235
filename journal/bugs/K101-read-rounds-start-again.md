# K101: A strong read starts again for ever beside a slow commit

**Found by** a fresh seed of the simulator: 9700102 with `--lasting`, at 57668d29. It has not been tried on real processes.

**How it shows.** `us` is cut off, `eu-1` lags by 1.8 s, and `eu-2` is cut off from its region. `eu-3` leads the strong log. Strong reads in `ap` get `NOQUORUM`.
A wrong guess was that they were only slower than the oracle allows. With a timeout of 60 s they failed too.

**Cause.** A read asks a majority where their logs end, and waits until it has applied that far. A round that takes over eight heartbeats and the log's `Slowness` starts again, with new ends.
`Slowness` goes by the reader's own nearest majority, which has `eu-2` and is prompt. The leader's has the laggard, so each commit takes longer than a round may.
While writes keep coming, every round is given up before its ends have been applied.

**Fix.** In `consensus/read.go`, a late round stays open, and keeps the earliest end that each voter has given since it began, its own included. Any such end is safe,
and one that was cut from a log is replaced by the next answer. With that, all 16 runs of four forms of the script were served, where 10 had failed.

It was first held back, since it changes the path of every linearizable read and only that script had judged it. The worry was a bootstrap, which cuts entries from logs.
But an end is only ever replaced by another that the same voter ID gave after the round began, and a new round would have taken that one too. A round still lasts no longer than its reads' deadlines.

**Test.** `TestAStrongReadEndsThoughOnlyItsLeadersQuorumIsSlow`.
