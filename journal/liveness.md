# A liveness oracle

**Problem.** Every simulated fault ended within seconds, and availability was judged only after the last. So an outage
that lasts as long as its cause passed, and half a dozen pairs of everyday faults could stop a shard for good while
every seed was green. Scripts written by hand showed them. TigerBeetle's simulator met the same gap by freezing its
faults and requiring progress of whatever can still make some, and we do likewise.

**Who says what is owed** (all reasoned).

| option | against |
| --- | --- |
| the nodes: a group that does not report itself blocked must serve | a core that gives up too soon, and says so, passes |
| the core's own decision function, fed with true facts | shares its mistakes, and knows nothing of timers, routes or the frontier |
| a separate model over the world's facts (chosen) | must be kept in step with the documented rules by hand |

The model cannot see a machine rejoin or lose its vote. It takes a member as rejoined only when its group has owed
service for the whole of a timeout, and a vote as gone after 30 s. From 10 s on the vote may be gone, and then only what is owed both ways is
owed. Reading the groups' state would make it exact in those windows, but would let a bug in that state excuse itself.

**Where the faults go.** After a seed's other faults, once the cluster is healthy.
So existing seeds keep their schedules, and the model starts from a known state. The price is that a lasting fault never
meets a lost disk, a move or frame loss. Mixing them would leave the model owing almost nothing.

**What a probe proves.** One success is not service: a probe can slip through before a fault bites, or while a group flaps. So probing
starts a second after a change, every sound machine must succeed twice in a row, and a long freeze is probed again at its end.
A request begun at the deadline must succeed, with a timeout of 2 s and four times the lag.

**That it can fail** (measured). On the core as it was before the recovery rules were rewritten, with no withdrawal of hung nodes,
103 of 300 seeds failed under `--lasting --faults none`:

| outage | seeds |
| --- | --- |
| one replica lags, and another reboots | 103, 223, 275 |
| a machine is dead for 30 s, and a second reboots | 23, 170, 228 |
| a disk hangs, and a neighbour restarts; status is silent about a hung disk | 37, 69; 26, 78 |
| a region is away, and one pair cannot talk | 158, 209, 288 |
| a cut outlasts the backlog, and the regions that stayed stop at the heal | 106, 198 |
| a region stops, and one machine does not come back | 79; and 7 and 49, where that core had no `trust-disks` to obey |
| one stopped shard stops others | 257, 292 |

A wrong guess: the check after a heal first gave reads 300 ms, and ran only at the end of a long episode. It found its outage in 1 of 450 seeds, since a
small table is copied in a few round trips. It now gives 100 ms, and some episodes are a cut and nothing else.

**What it found in the rewritten core** (measured; scripts are in `lasting_test.go` and `laggard_test.go`). Most failures had one theme: a timer
that assumed a prompt quorum, when one member was absent and another lagged. Elections, the leader's check of its quorum, handovers, rounds of
reads, attempts at repeatable writes, forwarding and repeated bootstraps each gave up just before the answer came, for ever. They now
stretch by the measured round trip to the nearest majority, and only when that is two heartbeats or more (`consensus/slow.go`).
Longer fixed timers were the other option, and were not tried: they would slow every ordinary failover to suit a 2 s lag.
It also found a swap that could not commit hiding a vacant slot from the next bootstrap, and a hung leader outrunning its followers.

**What long runs then found**, each in about one seed in a thousand: a hung member's entries that had reached no disk made a bootstrap wait; a detour avoided the only machine left, as it was unwell;
a member that lagged proposed a bootstrap of its own just after promising another's; a slow quorum's stream was taken for one that had stopped; and [two faults in passing a shard](stopped-shards.md).

**What it lacked.** Every fault was a plain absence or a lag of under 2 s, which hid [A3](bugs/A3-mute-machine.md), [A4](bugs/A4-slow-quorum.md), [A5](bugs/A5-slow-commit.md) and [A13](bugs/A13-cut-within-a-region.md).
`sim/partial.go` adds the rest. The model needed no new rule: a cut one way counts as a cut, a link with a way round as none, and a slow disk as a lag.
A move is judged only beside one absence and no restart, where what is owed does not depend on who has the votes.
