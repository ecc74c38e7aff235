# F1r: A lagging region holds up writes to expired keys elsewhere

From version 5, [leases](../leases.md) end this. The rest of this page is about the rules before them.

**Found by** an independent test of the fix of [F1](F1-extended-key-destroyed.md), on real processes.

**How it shows.** One region's links lag by 2.5 s. In the other two, a write to a key that has just expired waits as long, or gets `NOQUORUM`.

**Cause.** Such a write destroys what the key held, so it first waits for all that the regions in reach wrote before the deadline.

**Why it stays.** To take a slow region for one that is out of reach would destroy keys that it has extended, which is F1.

**Test.** `TestASlowRegionHoldsUpNoWriteToAnExpiredKeyElsewhere` is marked as a known bug.

**With no fault.** A stress test saw 7 of about 270 writes run out their 2 s, on keys that another region kept setting with a TTL of 10 to 30 ms. Such a deadline has passed by the time that it arrives.
The write waits to hear the other region up to it, and what it hears brings the next deadline. In the simulator, with a `SET` every 1 or 10 ms, a causal write got through in 0.1 to 0.3 s in 8 runs of 8, and a strong one in none of 8.
To stop after the first wait would destroy a value that may have been extended, so this stays for the same reason. `TestAStrongWriteGetsThroughToAKeyThatAnotherRegionKeepsSetting` shows it.
