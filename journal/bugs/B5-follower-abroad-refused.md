# B5: a follower that changed region was refused

**Found by** an independent test of followers. With no fault, 35 to 70% of the calls of one that changed region at every call got `BEHIND` at once, despite `BLOCK`. Version 4 refused none.

**Cause.** The last fix of [K110](K110-stale-node-gave-a-removed-entry.md) has a copy that is behind a cursor refuse to give a late strong entry. A cursor that has just come from another region
is always a few milliseconds ahead, and the refusal went straight to the client.

**Fix.** Such a call is tried again until its timeout, as one whose token is on its way is.

**Cost.** A follower that has crossed a cut gets its `BEHIND` only after its timeout.

**Test.** `TestAFollowerThatChangesRegionAtEveryCallIsNeverRefused`.
