# Draining a backlog without starving live traffic

**Problem.** The first ten-minute cut on separate machines took 37 s to drain
1.2 GB, and meanwhile about 240,000 weaker requests timed out. A one-minute rehearsal had shown none of it.

**What the profile showed.** We had expected revealing to be the cost, and uneven drains to stall strong requests.
Revealing took 2 to 3 µs a write, and `us` and `eu` stayed in step by themselves. The causes were elsewhere.

| cause | how we knew | change |
| --- | --- | --- |
| Built without cgo, Pebble keeps its memtables and cache in Go's heap, which then sits at its limit | the collector took over half of `ap`'s CPU, and its leaders changed 123 times | the limit allows for them in such a build; later runs used cgo, the default |
| A whole window, 4 MiB a stream, went into each shard's log ahead of local writes | reasoned, from writes that took 3 s | `stream/intake.go` submits a chunk at a time |
| A snapshot came 256 KiB to a round trip, and the flash sale's holds 3 million `ONCE` ids | `ap` refused strong requests on that shard for 97 s after the heal | pages between regions are 2 MiB |
| With a disk behind, the live heap nears the memory limit | inferred, with no profile: in the second run one node took seven cores for 20 s | the limit follows the live heap, 384 MiB above it |
| One entry could reveal a whole window while requests waited | reasoned from the window's size: 4 MiB is some 30,000 writes, or 60 to 90 ms a stream for each shard | an entry reveals at most 512 writes of a stream (`Machine.Step`) |

The first two changed together, as did the last two, so their shares of the gain were not measured.

**What the last two gave**, in one run before and one after. Weaker requests that failed in the drain went from 12,000 to
6,000, and catching up from 27 to 29 s. Memory rose by about 280 MiB a node. The drain is no smoother: a second's p99 for causal
writes was mostly 150 to 900 ms. All the timeouts came in one second on one node, whose log writes were slow, so the halving may
be chance. We have no profile of that stall.

**Options for leaving room**, reasoned about.

1. A smaller window. It is what covers the round trip: 1 MiB would allow a shard about 4 MB/s at 160 ms, and 5 are needed.
2. A fixed rate. It is wrong for any machine but the one that it was chosen on.
3. Keep the window, but hold it in the receiving leader's memory and submit the next chunk when the last has
   committed. A local write waits behind one chunk a stream, and the pace follows the region's own speed. Chosen.

**The second look.** On 180 machines the drain took 34 s and strong requests failed on the majority side; on eighteen a
profiled run took 42 s. We then rehearsed with a 78 s cut that took about as many writes, and logged the stack of any long turn.

| cause | how we knew | change |
| --- | --- | --- |
| Each 64 KiB of a backlog was found on disk inside the core, once to send it and once to trim it | 10 to 20% of the core's time | `backlog` reads a megabyte ahead in the background, and a long backlog is trimmed mostly after the drain |
| A snapshot or restart left the `ONCE` ledger without its filter, so every new id searched the disk, for up to half an hour | nearly all long turns, of up to 600 ms, and the only weaker failures | the filter is rebuilt in the background, and a group applies about a chunk at a time |
| One region showed more of the backlog than the other, and its strong writes then depended on what the other lacked | reasoned from the `BEHIND` errors; reproduced in the simulator | `frontier/drain.go` keeps the two in step |
| A step of 512 writes waited for the last to commit, which caps a hot shard at about 35,000 a second on a slow network | reasoned | steps of 1,024, which do not wait |
| One hiccup of a node's network made it refuse a second's requests | its peers found it silent while it ran | [it refuses only when slowness lasts](overload.md) |

**What failed.** Keeping in step whenever a frontier was a second behind let one slow region hold back the other two, and stop their
strong writes, for as long as a bulk load lasted. It now begins only when a gap appears all at once, and lasts no longer than that gap or a minute.
Waiting 250 ms before holding back gave one region a head start that could take the other seconds to make up. The script failed on
3 seeds of 20 with that wait, and on none without, so after a cut there is no wait.
A limit of 12,000 hidden writes on a stream gave the same 25 s and much the same latency as none, so it was dropped.

**What is left** on eighteen machines is revealing itself: about 2.7 µs a write, on one core, for the half of all writes that a node holds.
Ninety two-core machines still took 33 s, and refused 1,327 weaker requests in one second of it. We have no profile of that run.

**A full disk.** These runs also found a follower's memory growing without bound while its log could not be written. Its
acknowledgements wait for the disk; each points into the message that it answers, and so keeps that whole frame.
A leader that is probing repeats a 256 KiB chunk every beat. The bound was a count of writes, which repeats do not
raise. A follower now also ignores entries while a write is a second overdue. Copying each message out of its
frame would have cost every entry a copy, and still kept the repeats.

## The slowest replica

**Problem.** At b7ad2b1, 4,780 weaker writes failed in the drain, and a second's p99 rose steadily to 2.5 s.

**Cause.** We rehearsed on eighteen machines with a 78 s cut that took as many writes, and logged each node's turns, queues and
round trips every second. The unchanged pace failed 12,600 weaker requests, this time in `eu`. No turn there took over 80 ms,
no checkpoint held the core over 13 ms on the worst node, and its applying was under 100 entries behind its log. But the round trip to that
node from its own region rose to 1.2 s, and its writes took as long. The next chunk went in when a *majority* had the last, so a third
replica that was a little slower got more than it could apply. The excess waited in its connection, ahead of its own clients' writes and of
replies to what it had forwarded. It still answered some neighbours promptly, so it was not Unwell. Nothing in this is
new since d32aeb9, and we infer that a run failed or not by which machines were slow. The failed run itself was not profiled.

**Change.** A follower's acknowledgements say how far it has applied. A leader takes in no chunk while a follower has yet to apply
the fourth before it (`stream/intake.go`). The frontier waits for every shard, so the whole region follows its slowest node. A follower that is Unwell
or stands still is not waited for, and one that crawls still lets four chunks through every 200 ms.

One run each. All but the first had no weaker failures.

| lead, in chunks | caught up: rehearsal; ten-minute cut | the worst second's p99 for causal writes, in the same |
| --- | --- | --- |
| unbounded | 21 s; 22 s | 2.0 s; 2.5 s |
| 1, with revealed writes counted in a group's share of a turn | 25 s | 0.20 s |
| 2 | 21 s; **31 s** | 0.94 s; 0.31 s |
| 4, and keys touched ahead all through a reveal. Chosen | 17 s; 19 s | 0.22 s; 0.28 s |

A shorter lead gives shorter turns, but each has its overhead, and the 30 s is a promise. Touching keys ahead took revealing from
about 1.8 to 1.5 µs a write, by two profiles. Pacing by live requests' delay was only reasoned about: the leader does not see
the delay at a follower, and an idle region would give it no signal.

**Waits for the disk.** The 0.94 s came as `ap` replayed the flash sale's strong log after a snapshot, in turns of up to 100 ms. We infer that each `ONCE` id
searched the disk while the filter was rebuilt. Stacks show that a restarted node's long turns are reads of uncached keys. A group's share of a turn
counted only bytes; it now also ends after 128 such reads. The longest turn after a restart under load was 110 ms
without that and 70 ms with it, on different nodes that held the same shards. An entry is never split, so one with many uncached keys still makes a long turn.
In that run, where six nodes restarted together, a second's p99 was still up to 1.3 s; we did not find why.

## At full load

Nine machines of eight cores, with a backlog of about ten million writes and `shop` left on at 400,000 ops/s, in one run, and a second for the profile.
`ap` had caught up 56 s after the heal, and about a million requests failed there; `us` and `eu` took 26 s, and failed only tokens that crossed.

A ten-second profile of a node in `ap` has its core 90% busy: 4.0 s revealing, 1.4 s polling requests that wait for the frontier, and 1.6 s applying commands.
Beside it, checkpoints took 4.9 s of other cores, half of that in sorting. So pacing alone could end the failures but not reach 30 s:
at 2.5 µs a write, what the live load leaves of one core needs over a minute for 16 million (reasoned). The work has to be avoided, or spread over cores.
