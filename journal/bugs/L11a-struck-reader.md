# L11a: A struck machine that still ran gave stale answers to tokens

**Found by** a developer who was making or attacking a related fix.

**How it showed.** Two machines ran in a cut with clocks an hour fast. One lost its disk, and the other was cut off from every node and struck. A client wrote to the new group, and read the old value at the struck machine with its token.

**Cause.** The struck copy had closed the region's time an hour ahead. Nothing that was left had heard of that, so the new group stamped its writes within it.

**Fix.** A member answers tokens only under a lease of five seconds, which a linearizable read of its log renews each second. A founding that gives up a copy waits until six seconds after any participant last heard that machine,
unless it is `--powered-off`. Readers outside the core look at the lease themselves, since a paused core cannot withdraw it.

Without that lease a member answers only within the strong log's clock, as of when the register had no founding that it has missed, and only under the same kind of lease on the strong log.
Every later founding takes up that clock. So a member whose neighbours have died keeps answering.

| option | verdict |
| --- | --- |
| Refuse only when cast away | The first fix. A machine that was cut off in company, or paused, still answered |
| Tokens that name each shard's founding | Exact, but they have no room |
| A lease from the leader's heartbeats | Tried, and broken three ways: by a machine that was powered off a moment ago, by frames that waited out a suspension, and by a deposed leader |
| Always wait six seconds after the register | Tried. It also delays the strike of a machine that has long been dead |

It rests on no clock's reading, but on no monotonic clock running a sixth slower than another, or [stopping](L4a-suspended-with-no-witness.md).

**Tests.** `TestAStruckMachineThatStillRunsAnswersNoLaterToken`, in six cases, `TestAStruckMachineThatTheStrongLogGaveUpTooAnswersNoLaterToken`, `TestAMachineThatWasPoweredOffAMomentAgoMayHaveGivenStanding`,
`TestAnEarlierSuspensionDoesNotLengthenStanding`, `TestAMachineThatReturnsDuringItsStrikeLosesNothing` and `TestAMemberThatIsLeftAloneStillAnswersTokens`.

**Cost.** A member that for five seconds has had a majority in neither log refuses causal reads that carry a token. It already refused writes. Eventual reads work.
All of a region's members refuse them too if their disks stall together for that long with an entry on its way, since the read that renews the lease waits for that entry.
A strike takes up to six seconds. Each member asks a neighbour one small question a second. A promise has one more field, and a read outside the core looks at the clock.
