# L11a: A struck machine that still ran gave stale answers to tokens

**How it showed.** Two machines ran in a cut with clocks an hour fast. One lost its disk, and the other was cut off from every node and struck. A client wrote to the new group, and read the old value at the struck machine with its token.

**Cause.** The struck copy had closed the region's time an hour ahead. Nothing that was left had heard of that, so the new group stamped its writes within it.

**Fix.** A member answers for all the time that it has closed only under a lease of five seconds, which each message between leader and follower renews from when it was sent.
A founding that gives up a copy waits until six seconds after the last such message of any participant, unless the machine is `--powered-off`. Readers outside the core look at the lease themselves, since a paused core cannot withdraw it.

Without the lease a member answers only within the strong log's clock, as of when the register had no founding that it has missed. Every later founding takes up that clock, so this part needs no time limit,
and a member whose neighbours have died keeps answering.

| option | verdict |
| --- | --- |
| Refuse only when cast away | The first fix. A machine that was cut off in company, or paused, still answered |
| Tokens that name each shard's founding | Exact, but they have no room |
| Always wait six seconds after the register | Tried. It also delays the strike of a machine that has long been dead |

It rests on no clock's reading, but on no monotonic clock running a sixth slower than another, or [stopping](L4a-suspended-with-no-witness.md).

**Tests.** `TestAStruckMachineThatStillRunsAnswersNoLaterToken`, in five cases, and `TestAMemberThatIsLeftAloneStillAnswersTokens`.

**Cost.** A member that has had no leader for five seconds refuses causal reads of its region's writes that came after it last heard the strong log, as in a cut. It already refused writes. Eventual reads work.
A strike takes up to six seconds. A promise has one more field, and a read outside the core looks at the clock.
