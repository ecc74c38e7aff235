# U5: With full disks, the clients shed the deletions that nodes would take

**Found by** an independent test of the clients, on real processes.

**How it showed.** Beside 4,000 refused writes a second, up to half of a process's deletions failed with `OVERLOADED`, and were never sent.

**Cause.** Deletions shared a flow with the other weaker writes, and so its breaker and its budget.

**Fix.** Weaker removals have flows of their own. The other option was to keep "out of disk space" from counting as an overload, but then a client would neither leave one full node nor spare three.

**Test.** The shared case `full disks` in `test/clients`.

**Cost.** One more flow for each shard.
