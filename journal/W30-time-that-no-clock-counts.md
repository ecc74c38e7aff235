# W30: A fresh read is stale after time that no clock counted (open)

**Found by** an independent reading of the promises against their history. It had been added as a limit, which narrowed P90, P100 and P120.

**How it shows.** In the simulator, a node is suspended for 10 s with both its clocks. It then answers `FRESH 2000` with a value that was replaced 10 s before.

**Cause.** A proof's age is measured on the node's own clocks. [K22](K22-hidden-suspension.md) mended the case in which either counts the time.

**Why it stays.** Nothing on the machine has changed, so only a trip to the other regions for every read could tell. The manual promises that a stream of such reads does not wait.
The limit's other half, an outage that only wall clocks can measure, is [F4r](F4r-restart-on-fast-clocks.md).

**Test.** `TestASuspensionThatNeitherClockCountsAgesAProof` is marked as a known bug.
