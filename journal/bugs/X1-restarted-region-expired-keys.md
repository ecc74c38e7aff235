# X1: A restarted region expired keys that had been extended while it was down

**Found by** an independent test of expiry.

**How it showed.** While `ap` was down, `us` extended some keys by an hour. `ap` started after their old deadlines, with a backlog to take in. A strong `SET … NX` there
replaced up to half of them, a transaction's `INCR` of 1000 answered 1, and a pipelined `SET … KEEPTTL` left no TTL. Single causal writes and all reads waited, and were right.

**Cause.** A write tells its log how far the region has heard the others. Before leases, zero meant that it had heard nothing. Leases made zero mean that it need not wait,
and every path that had sent zero to be safe went on sending it. Publications and bundles never asked at all.

**Fix** (no new version). Strong writes and every link of a chain now say how far they have heard. The logs of version 5 ignore that for a transaction or a publication,
so those wait before they are submitted, if a deadline from before the restart could come while they are on their way. All of it is in `replica/starting.go`.
From version 6 the log checks a transaction itself. What a region has heard is now an `evaluate.Heard`, whose zero always means that the write waits.

**What failed.** The first script slowed the links to make a backlog, which starved the strong log too. It now loses only the frames of one large write.

**Cost.** Those requests wait, and may get `NOQUORUM`, until the region has caught up. Keys with no deadline near are not affected.

**Tests.** The four of `sim/starting_test.go`, at versions 5 and 6.
