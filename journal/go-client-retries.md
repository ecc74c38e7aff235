# How long the Go client waits, and how often it tries again

**Problem.** A stress test of 8e9f96d found that the client made two bad days worse. With one machine dead and another 2 s behind, a commit takes
just over 2 s, and no attempt had more than 2 s. And every call retried for its whole 10 s, at most 200 ms apart, so a flash sale in a cut region
became a flood that went on failing long after the heal. Plain overload did the same.

## What it does now

Calls are grouped into **flows**: one shard, one lane (reads, weaker writes, strong calls), and tokens at home in the same regions.
All of the following is kept for each flow, so that a stopped shard, a cut's strong calls or its travellers use up nothing of the others'.

1. **Growth.** An attempt gets the most of its lane's brief timeout, four times the flow's usual latency, and eight times its call's age, up to a minute.
   One that expires counts as a sample of latency. Longer attempts have connections of their own, and a connection is kept until its oldest attempt is overdue.
   Hedging still starts at four times the usual latency, so a paused node is left as soon as it was.
2. **Budget.** Each retry or hedge takes a token from a bucket of 100, which gains 10 a second and 0.2 for each success. A retry that succeeds earns 2, so those that
   work double with each round trip. A call with no token *waits*, with jitter, so an empty bucket alone fails nothing. Trying the next holder after a refused connection is free.
3. **Failing fast.** Once most holders have been saying at once, for a second, that they cannot reach the other regions, strong calls get `NOQUORUM` without being sent.
   About ten a second go through as probes, and one success ends it. Once most holders have been shedding for a second, a flow keeps open only as many calls as it
   had answered in the last second (four times that if strong, and at least 16), and the rest get `OVERLOADED`. A write that may have taken effect never takes either way out.

## Figures

All are from nine local nodes, on a machine so busy that up to half its time was stolen: compare them only with each other. Old and new alternated, or for the laggard ran
side by side. The load was a program outside the repository that predicts every reply. No run had a wrong answer. "New" predates the last one or two changes, which touch only strong calls that are shed.

**us-3 dead, us-2 lagging by 2 s, 20 weaker writes a second, each allowed 20 s.** The first ten seconds are the nodes' election, which weighs on a short run's median.

| client | answered | attempts | median, s |
| --- | --- | --- | --- |
| old, 25 s | 108, 50, 139 of about 500 | 63,513; 82,671; 56,409 | 11.2, 9.6, 11.1 |
| new, 25 s | 500, 500, 500 | 2,467; 2,330; 1,619 | 5.2, 4.0, 2.1 |
| new, 50 s | 1,000, 1,000, 1,000 | 3,231; 2,550; 3,230 | 2.24, 2.08, 2.13 |

**3,000 purchases a second, half from `us`, which is cut off for 12 s.** The load ends 12 s after the heal, so a longer figure means that it never recovered under load.
Two rows have fewer than three runs, for want of time.

| client | strong attempts a second in the cut | last failure after the heal, s | `UNKNOWN` |
| --- | --- | --- | --- |
| old | 1,931 (it starved); 19,895; 19,372 | 24, 14, 22 | 34,016; 13,470; 40,043 |
| growth alone | 18,858; 18,830 | 16, 19 | 20,168; 21,913 |
| growth and the budget | 3,047 | 10 | 1,881 |
| those, and failing fast | 1,520; 1,522; 1,543 | 1, 1, 1 | 634; 726; 966 |

**9,000 weaker writes a second for 10 s, two or three times what one core could take, and then 500.**

| client | answered | attempts | `UNKNOWN` | `OVERLOADED` | last failure after the load fell, s |
| --- | --- | --- | --- | --- | --- |
| old | 41,301; 37,266; 34,498 | 245,300; 340,357; 360,211 | 36,453; 41,615; 48,538 | 447; 153; 218 | 20, 19, 16 (to the end) |
| new | 47,954; 57,151; 42,469 | 102,928; 88,244; 95,000 | 8,916; 3,374; 9,115 | 41,348; 37,036; 45,917 | 14, 13, 10 |

That is better, and short of the aim. Up to 37,000 calls were open as the load fell, since nodes take seconds to start shedding, and failures last while those drain.

**Failover.** At 5,500 calls a second, a kill, a 4 s pause, an isolation and a stop cost no error in 186,439 calls. That is one run, with no control, and its slowest call took about its whole 10 s.

**The bad day** (`TestBadDay` in `test/outages`), at 3,000 requests and 2,000 purchases a second, found two faults in this design. Each row is one run. The same machine could not hold 5,000 purchases: calm reads took half a second.

| client | purchases that failed on the majority side | of those, owed | `ap`'s last failed purchase after the heal |
| --- | --- | --- | --- |
| any shedding counts as overload | 8,362, as the cut began | 0 | 1.1 s |
| a strong attempt that is shed asks for more time first | 2,799 | 1,212, after nodes had stalled for some seconds | 1.2 s |
| and an overloaded strong flow keeps four seconds' work open | 2,526 | 0 | 0.9 s |

The last run shed nothing, so it does not show that its change would have saved the second. What still fails are the purchases of the cut's first seconds, while the strong logs
elect leaders through the machine that lags.

## The bad day at full rate

**It passes at 100,000 ops/s, and not at 200,000.** There, every owed failure comes after the heal. No run had a wrong answer. The nine nodes and the test shared one
machine of 32 cores (AMD EPYC) that ran nothing else, with the flash sale of 5,000 a second on top of each rate:

    go test -tags outages ./test/outages -run TestBadDay -v -timeout 20m -rate 200000

**The first limit was the client's locks.** We expected the nodes to shed a slow quorum's purchases. Instead the load fell behind before any fault, in the busiest region first,
at about 55,000 calls a second for one `Client`. Every call took each holder's mutex, which was held while waiting for a connection's, which was held while waking a goroutine.
All calls also waited on one channel for `Close`. Now choosing a node and a connection takes no lock, wake-ups come after the unlock, and only a call with no attempt in flight
waits on that channel. The three changes were not measured apart. With the faults taken out, 205,000 a second were offered for 10 s, in alternating runs:

| client | answered in each of the last five seconds, thousands | causal median in `us`, ms |
| --- | --- | --- |
| before, 68f409c | 80 to 117; 130 to 141; 123 to 148 | 449, 737, 520 |
| after | 200 to 229; 197 to 227; 197 to 242 | 18, 42, 57 |

The test's process then takes about 12 cores, so the machine has little to spare. A profile at 15,000 a second was flat: socket writes 10%, allocation with its share of collecting 18%.

**The whole day.** Each figure is one run. The host took more CPU time away in the runs after the change (23 to 140 s a run, against 1 to 56).

| client | ops/s | failed though owed | from when | last failed purchase after the heal, s: `us`; `ap` |
| --- | --- | --- | --- | --- |
| before | 75,000; 100,000; 112,500 | 0; 0; 0 | | none; 1.0 to 1.1 |
| before | 150,000; 168,750 | 2.0; 1.5 million | before the cut | 9.6, 20.3; 1.0 |
| before | 200,000 | 6.5 million | before any fault | 30; 0.9 |
| after | 100,000 | 0 | | none; 1.0 |
| after | 125,000 | 1,062 | the heal | 1.1; 1.0 |
| after | 150,000 | 120,711 | the heal | 8.8; 1.0 |
| after | 200,000 | 194,385; 95,130; 68,049 | the heal | 14.0, 6.5, 10.2; 1.0 to 1.2 |

**What is left is the heal.** The test then also restarts `us-3`. For up to ten seconds `us`, which has the most clients and only two nodes that serve, answers `OVERLOADED`, mostly in the
words "this node has too many requests in progress". Those two nodes must take in `ap`'s backlog and bring `us-3` up to date, each on one thread. That is our reading: they were not profiled, and the
restart was not tried apart from the heal. At 200,000 the generator also shed pages, some 25 s after the heal, in at least two runs, and those count as owed. Catching up needs to give way to clients sooner.

A node sheds a write whose log takes over a third of its `TIMEOUT`, and we suspected that this would refuse a slow quorum. In these six runs it cost no owed request during the cut, so it stays.
In the cut's first 15 s, which are not owed, strong requests took up to 10 s and thousands failed.

## What failed, and what was left out

- **The first budget** had 1,000 tokens and no limit on open calls. In overload it was little better than the old client: 60,000 calls stood in queues, and failures outlasted the load
  by 20 s. We had expected the nodes to shed the excess. But a node cannot refuse what it has not read, and its logs shed a write only if they take over a third of its
  `TIMEOUT`, so growth had switched that off. And 1,000 tokens in each of some fifty flows is fifteen seconds of that cluster's work. With 100 tokens and the limit, the next run
  had a third as many calls open. Those two runs were single, and the two changes were not measured apart.
- **A timeout of twice the latency**, which would keep the nodes' shedding on, was not tried: by the same rule it sheds every flash sale that needs a machine that lags.
- **The whole of the call's time for every attempt** is simplest, and was rejected by reasoning. Replies come in order, so one stuck shard would hold the others' writes for 10 s.
- **Failing a call when the bucket is empty**, as many clients do, was rejected by reasoning: a failover at a high rate catches more calls than any fixed bucket holds.
- **A breaker on any `NOQUORUM`** was rejected by reasoning too. An election beside a machine that lags refuses for up to 10 s, and those calls succeed if they wait. So the client
  tells a cut by the node's message, which a test on real nodes pins. A class of its own on the wire would be cleaner, and would break programs that look for `NOQUORUM`.
- **Believing one node** would take an isolated or stalled machine for a cut or an overload. `TestOneIsolatedNodeIsNotTakenForACut` and `TestOneNodeThatShedsIsNoOverload` show that.

## Cost

A strong call no longer rides out a cut of 2 to 10 s: it fails, having done nothing. Flows learn apart, so where calls are sparse each takes about a second to fail.
Writes that are under way as a cut begins still use their whole time, and end `UNKNOWN`. A connection whose packets vanish is now reset after up to a minute, and not 3 s, if it holds
an attempt that long. A call lasts ten minutes at most and an id twenty, so such an attempt still meets its id.
