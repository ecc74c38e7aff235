# A8: a region that copied tables refused its own clients

**Found by** the review of 0b1e928.

**How it showed.** After a cut that outlasted the backlog, a shard that was copying refused clients who had read another shard. One that had finished
refused even eventual reads until the slowest copy had ended, or until the heal if the cut returned.

**Cause.** The frontier passed a shard that was copying. And a copy replaced the old table with its last row, though it could not serve until the region had its past.

**Fix.** A shard that serves is [not passed](A1-stopped-shard.md). The old table stands in for the new until that can serve, and local writes go to both.
A shard then has two states and none between, so the frontier stays still until every shard has received the past of every copy, and then leaps. For that, streams run beyond their windows,
and senders keep them while any shard of the region is getting nearer. `status` says what each repair waits for, and `/readyz` stays 200 while the shard serves.

| option | verdict |
| --- | --- |
| Put off the swap, and let the frontier go on by steps (reasoned) | A client who reads another shard gets a token between the two tables |
| Keep the copy staged, and count its rows for the frontier (reasoned) | Fences, strays and answers would all have to know of a table that may yet be given up |
| Swap as before, and keep the old table only to answer (built) | Recovery sees one table, and the other can be dropped at any time |

**Tests.** `TestAShardThatHasFinishedItsCopyServesThroughASecondCut`, `TestAShardThatCopiesServesClientsWhoStayInTheirRegion`, and those in `standin_test.go`.

**Cost.** The old table's disk space is held for longer, and the other shards' backlogs wait on the receiver's disk. Until the leap the region shows nothing new from either other region.
A copy that must be stood in for ends 200 ms later. The header, reports and the frontier's messages have new fields.

**What still waited** became [A8a](A8a-replay-merge-and-leap.md). A shard refuses while it replays its own writes over the copy. After the leap each reveals its backlog, and a token that is ahead of it waits. Both are local work, and neither has been measured at full size.
A leap that gets no nearer for 25 s while every region is heard is given up, since two regions' repairs could otherwise wait for each other (reasoned only).
A shard that merges a copy, or has lost its disks, has no old table to answer from.

**Run again with the fix,** on real processes: `backlog` and `uneven-copy` passed 3 of 3 each.
