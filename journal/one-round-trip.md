# Strong requests in one round trip

**Problem.** The floor is one round trip to the nearest other region: 40, 40 and 60 ms in us, eu and ap. The first version
took about twice that outside the leader's region, and three times after the client's own write.

All three trade-offs were built both ways. The losers are in `f0e6094`, and were replaced in `f6d9ab0`. Figures are p50 in
us / eu / ap from `tidemark bench`, one run each on a shared machine, at 150,000 and 100,000 ops/s;
[Performance](../docs/performance.md) has repeated runs.

| | through the leader | now |
| --- | --- | --- |
| read | 87 / 46 / 107 | 44 / 44 / 64 |
| write, settled token | 93 / 51 / 113 | 49 / 48 / 69 |
| write after the client's own | 141 / 99 / 181 | 53 / 95 / 73 |

**Reads: ReadIndex, or the nearest majority.** A follower's ReadIndex goes to the leader, round its majority, and back.
Instead the reader asks the four nearest members where their logs end, and waits until it has applied that far. We feared
that under write load this would wait a further trip for entries in flight. It does not, because of the next change.

**Commits: hearing from the leader, or witnessing.** A member far from the leader has the entry, and so do its two
neighbours. Told that the leader's region has it too, it can count five for itself. The two changes only work together: once
a follower can acknowledge a write before the leader knows of the commit, ReadIndex gives stale reads. All members
telling all others would be 72 messages a round, so the leader speaks for its region.

**The barrier: before the proposal, or beside it.** Waiting for another region to confirm the client's last write, and only
then proposing, is two trips. But if the leader is in another region, that region having the write *is* the barrier. So the
operation leaves at once, and the leader holds it until the stream catches up. The cost is that a cut makes these operations
`UNKNOWN` rather than refused, so a region whose writes are not getting out still waits first.

**What is left.** In the leader's own region it is still two trips. Followers could withhold their acknowledgements until their
frontier passes the barrier, but one such entry would hold up all behind it. Not built.

**A single cut link** is handled below all of this: frames go through the third region. Moving strong leaders to the best
connected region was the alternative; it would have left streams, reports and the barrier each needing a way round.
