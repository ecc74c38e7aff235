# K90a: Background work failed without a trace

**Found by** a reading of the code.

**How it showed.** With all three regions cut apart, the tombstone collector and the sweep timed out and began again, with no count and no line in the log.
Rounds of expiry and releases of reservations were already reported.

**Cause.** Each step's callback only cleared its busy flag.

**Fix.** A replica's background steps go through `submitInBackground`, which reports a failure as those two did: it counts each, and logs at every power of two.
That covers collection, sweeps, accounts, write-offs, redos, the register and the feed's settings. A sweep's publications and the strong read before an expired key is reclaimed are reported too.
A step also gets time for its size, as a write-off's did.

`status` does not list the counts. They only grow, so it could not say whether the trouble has ended, and it names the usual cause: a log with no majority.
The steps of a table's copy and of a fold are not counted, since `status` shows each of those until it ends.

**Test.** `TestBackgroundWorkThatFailsIsCountedAndTriedAgain`, for collection and sweeps.

**Cost.** A few warnings in a cut.
