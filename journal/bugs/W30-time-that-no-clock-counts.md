# W30: A fresh read is stale after time that no clock counted

What stays of this is [an assumption](../assumptions.md), and its test is marked with `known.Limit`.

**Found by** an independent reading of the promises against their history. It had been added as a limit, which narrowed P90, P100 and P120.

**How it shows.** In the simulator, a node is suspended for 10 s with both its clocks. It then answers `FRESH 2000` with a value that was replaced 10 s before.

**Cause.** A proof's age is measured on the node's own clocks. [K22](K22-hidden-suspension.md) mended the case in which either counts the time.

**Why no fix is possible.** Take two runs in which a node gets a proof and then a `FRESH 2000` read, a millisecond apart by all its clocks. In one, that is the truth. In the other, it was suspended for 10 s between them,
while a write was acknowledged elsewhere. Its memory, clocks and input are the same in both, so it does the same in both. It is right in the second only if it hears from another machine after the read has come.
So it would have to do that for every read, and the released manual promises that a stream of such reads does not wait.

| option | why not |
| --- | --- |
| Ask the other regions for every read | That is `FRESH 0`, which a client can already choose. No other bound would have a use |
| Ask a neighbour in the region for every read | Every read waits, and an isolated node refuses at once what it may answer until the bound. A neighbour on the same hypervisor is suspended too |
| Drop proofs when a peer's frame shows that this node's clock has stood still | The read can come before any frame, and in the test none comes |
| Read a third clock, such as the processor's counter or the board's | The hypervisor supplies those too |
| Have the request carry its client's time | That changes the protocol, and a guarantee would depend on two machines' clocks agreeing (P14) |

The limit's other half, an outage that only wall clocks can measure, is [F4r](F4r-restart-on-fast-clocks.md).

**Test.** `TestASuspensionThatNeitherClockCountsAgesAProof` is marked as a known bug.
