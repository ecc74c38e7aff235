# Reads go round a slow holder

## The problem

On [36 machines](where-the-time-goes-first-run.md), three requests in four came to a node that lacked their shard, and were forwarded to its leader. One machine of
twelve was short of processor time, but not so slow that it gave up its leads, which takes round trips of 60 ms. Replies keep their order, so every connection
to every node soon waited for that machine. The median causal read took 56 ms, against 9 when clients went straight to the leaders.

## Options

1. **Hand over leads sooner.** An election in every shard costs far more than a detour, and hosts' moods change by the second. Those machines already won 250 elections a minute
   under overload, which cured nothing.
2. **Spread reads over all three holders.** Each would cache every key that is read, and a third of the reads would still meet the slow one.
3. **Go to the leader unless it clearly lags another holder.** Chosen.

The estimate comes from the frames that nodes exchange anyway, so no client's read has to find out whether a slow node has recovered. Bad news counts at once, and good news over
half a second. A read that is already on its way to a node that begins to lag is repeated once at a prompter one. A region that is slow all over has no prompter holder,
and so gets no extra work.

Writes, strong requests, scans, blocking reads and the steps of a snapshot still go to the leader. So a connection that mixes them with reads still waits for it.

## Measurements

Eighteen processes on one crowded Xeon, 9,000 requests a second to five of `us`'s six nodes, while the sixth heard everything 30 ms late. One run of 5 s each, beside other work that varied, so compare only within a row.

| causal read, p50 / p99 in ms | no lag | with the lag |
| --- | --- | --- |
| before | 15 / 108 | 39 / 128 |
| after | 8 / 61 | 7 / 63 |

In the simulator, the slowest read during a leader's pause of 100 ms takes under 25 ms. It has not been tried on separate machines.
