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

In the leader's own region that still left two trips, until [echoes](#writes-in-a-row-at-home).

**A single cut link** is handled below all of this: frames go through the third region. Moving strong leaders to the best
connected region was the alternative; it would have left streams, reports and the barrier each needing a way round.

## Writes in a row at home

**Problem.** A checkout is three strong writes, each with the token of the last. In `eu`, where the leader is, the second and third took
90 ms. The first one's publication is a write that only `eu` has, so the second waits one trip for word that `us` has it, and another to commit.

| option | outcome |
| --- | --- |
| Propose at once. Members abroad take the entry only when their frontier has passed its barrier. | Given up on paper. It would take one trip, also after a causal write. But a stream of `eu` that stalls then stalls every strong log for all regions. Only an election can drop the entry, and none can be won while `ap` is down. A log that is founded again on `eu`'s copy would also commit it with no barrier. |
| The same, but they take it anyway after a timeout | It breaks invariant 14 exactly when a shard has stopped. |
| Log the write as pending, and decide its fate afterwards | The decision needs a trip of its own, or else every later write to the key is speculative. |
| Leave publications out of a write's dependencies, since two regions have their outcomes | A reader of the second write must still find the first. No token can name a place in another shard's strong log. |
| Answer at once, and let the next write swap the publication for another region's | It would slow no first write. But a token would have to say which of its past is only publications, and any read would spoil that. |
| **Echo:** the other regions publish, and the coordinator waits for that | Chosen. No rule changes, since any region may publish agreed state at any time. |

`us` sees the commit at about 23 ms, and `eu` at 43. So what `us` publishes reaches `eu` only a few milliseconds after its own commit. The token then names
a write of `us` that both regions have, and nothing new of `eu`.

One client in each region sent `STRONG <token> SET` to any node of its region for 6 s. Nine nodes shared four cores of a busy Xeon. Figures are p50 in ms, in us / eu / ap, from three alternating runs.

| | before | with echoes |
| --- | --- | --- |
| in a row | 50 / 92 / 70; 49 / 89 / 69; 50 / 90 / 70 | 51 / 52 / 71; 52 / 53 / 72; 50 / 51 / 70 |
| 150 ms apart | 45 / 45 / 65; 44 / 44 / 64; 43 / 43 / 63 | 44 / 51 / 65; 45 / 51 / 64; 44 / 51 / 64 |

**The price** is about 7 ms for a write at home that no other follows, and one more publication, since both other regions echo. Neither can tell
which is nearer to the leader. A write with no token gets no echo. A checkout of three writes at home falls from about 220 ms to 155.

**A wrong guess.** At first three missed echoes in a row stopped the waiting for a second. At 600,000 requests a second one short stall misses that many,
and one run's median at home was 104 ms. The waiting now stops only when none has come for 200 ms.

**What is left.** A strong write at home still takes two trips if its token names a weaker write of the last 40 ms, as when the shopper has just
read a busy counter. Under load, streams and strong logs keep a slower beat. In `shop` on a quiet Xeon, writes in a row took 64 / 64 / 80 at 160,000 requests a second,
and 66 to 70 / 73 to 77 / 88 at 600,000.
