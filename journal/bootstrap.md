# Bootstrapping from a proven majority, and vacant slots

**Problem.** Pairs of everyday faults stopped a shard for good: a reboot beside a dead machine, a restart beside a hung disk, two restarts at once beside a dead machine,
a reboot beside a laggard. There were two ways back from a lost majority, a founding by the whole roster and the [revival](mementos.md) of an old ID, and the second had
already lost writes in two ways. We had called the first of these outages the price of safety. At 180 machines it is routine maintenance.

## One way back

Only the last option was built; the others were reasoned about.

| option | verdict |
| --- | --- |
| Keep revival, and add cases | Needs a running member to vouch, so two restarts at once still block. Each case needs its own proof |
| Keep IDs across restarts, as plain Raft does | Loses a write whenever a disk goes back |
| Found the group by any proven majority | We had rejected this because two foundings, each on one disk, could disagree. That is only Paxos without its first phase |

So a bootstrap now has a prepare and a promise, and the promised term is durable. Revival went. Every decision is one pure function, `recovery.Decide`,
from the members' answers to an action, and the operator's two commands are inputs to it. `status` reports its output, so it cannot disagree with what a node does.

## A reboot beside a dead machine

The survivor is proven, but the dead machine and the rebooted one make a majority that may share a write which it lacks. Nothing done *after* the reboot can rule that out.

| option | verdict |
| --- | --- |
| Trust the survivor if it was the leader (reasoned) | The other two may have elected another without its knowing |
| Rebuild the dead machine's copy at once (reasoned) | Minutes for a large shard, and impossible with three machines a region |
| Shrink the group to two voters (reasoned) | The same quorums as below, but a second kind of configuration for moves to handle |
| Give the dead machine's vote to an ID that nobody has (built) | Every commit then needs both others, so either has the whole log |

**The price.** If the absent machine returns just after another has died, it cannot stand in, and the shard waits where it once would have served. That needs two
deaths and a return in one order, where the outage that it cures needed a death and a reboot. The vote goes after 15 s, which outlasts most restarts and pauses.
An exception for the returning machine looked harmless. It is not: the voter that it replaces may be bootstrapping under the same rule, and both would succeed.

**A review found six ways to lose a write or serve a stale one** after some thousands of seeds had passed, three of them in this rule. The last to be closed: an operator goes on without one of the
two voters, which later restarts with its proven log that says nobody can commit without it. We first wrote "reboot it" in the guide. Now only a member whose process has stayed up can vouch alone.

**What it does not cover.** If *both* voters reboot, neither is proven. Their logs say that the slot is vacant, but both may have gone back to that moment from a later one, at which
the third machine had returned and taken a write. We first expected this case to serve by itself, and wrote a test that said so. A proof would need the other regions to keep a record of each
vacancy, and then a machine could not get its vote back during a cut (reasoned). So the shard waits, and `trust-disks` ends the wait.

## Figures

Real processes under `shop`, with three and five nodes a region, single runs at 3fef1e0: `go test -tags outages ./test/outages`. Before, none recovered.

| fault | writes work again after |
| --- | --- |
| a replica lags by 0.2 s, and another reboots | 1.5 s, 1.1 s |
| the same with 2 s | 4.9 s, 4.8 s |
| a machine dead for 30 s, and a second reboots | 1.3 s, 1.2 s |
| a hung disk, and a neighbour restarts | 1.2 s, 1.3 s |
| a region away, and a pair of leaders cut | 1.0 s, 1.0 s |

A voter that was only cut off when the operator went on without it has stayed up, and still vouches alone. A script lost a write that way, as it bootstrapped before the member with the later log
had answered. It now gives that member time. If that one is away too, the write is still lost, so the guide says to stop such a machine first.

Both that and the doubts about relayed batches and fast clocks have since been closed: see [L12](bugs/L12-lone-voucher.md) and [L1](bugs/L1-abandoned-log.md).
