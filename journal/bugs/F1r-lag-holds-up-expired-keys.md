# F1r: A lagging region holds up writes to expired keys elsewhere (open)

**Found by** an independent test of the fix of [F1](F1-extended-key-destroyed.md), on real processes.

**How it shows.** One region's links lag by 2.5 s. In the other two, a write to a key that has just expired waits as long, or gets `NOQUORUM`.

**Cause.** Such a write destroys what the key held, so it first waits for all that the regions in reach wrote before the deadline.

**Why it stays.** To take a slow region for one that is out of reach would destroy keys that it has extended, which is F1.

**Test.** `TestASlowRegionHoldsUpNoWriteToAnExpiredKeyElsewhere` is marked as a known bug.
