# K14: reservations that could not be released held up their shard

**Found by** a review of the code. A try on real processes, with a key of 40 MB, did not show it: a strong write is refused only past 80 MiB.

**Cause.** Each round took the earliest due rows, up to 256 keys or 2,048 rows. A release that failed was dropped in silence, and the next round took the same rows.

**Fix.** A key whose release fails is passed over until every other due row has had its turn, and for at least half a second.
Skipping its rows was not enough, since only the earliest 4,096 are in memory. So they leave that window, which is later read again.
The window is no part of the replicated state, so this needs no version.

Failed releases and failed rounds of expiry are now counted in `tidemark_events_total`, and logged with their error. A backup fails if its
image of the reservations cannot be read; that error had been dropped too.

**Cost.** A release that meets a failover can be half a second later.

**Tests.** `TestAStuckKeyHoldsUpNoLaterReservation`, with 20,000 stuck rows, and `TestAReleaseThatFailsIsCountedAndTriedAgain`.
No script has one key fail while others succeed, which would take a key of 80 MiB.
