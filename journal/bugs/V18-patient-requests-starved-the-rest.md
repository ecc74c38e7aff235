# V18: Large reads with a long `TIMEOUT` got other users' small reads refused

**Found by** an independent test of the limits, on real processes.

**How it showed.** One user pipelined reads of 1 MiB through a node that lacked the shard. Up to 99.7% of another user's small reads there got `OVERLOADED`.

**Cause.** The node took the holder's rationing for a queue, and closed the shard's throttle. A long `TIMEOUT` multiplied that throttle's limit, so the large reads held every place.

**Fix.** A large request, or one that its holder has put off, says nothing of the queue. A request with a long `TIMEOUT` waits for a place outside the throttle, and such requests get half of the places at most. Half of the places are also divided among the users.

**Cost.** A patient request in a flood may wait a tick longer for each place.

**Test.** `TestAPatientRequestWaitsInALineAndGetsNoLargerShare`, `TestNoUserTakesEveryPlace` and `TestPatientWritesWaitForAPlaceAndAreAllServed`.
The first replaces a test which demanded that a long timeout pass the limit. `TestACrowdIsRefusedOnlyWhileWritesAreSlow` now counts a wait for a place as it does a refusal.
