# A4j: one hiccup of a leaver gave the lead back to the laggard

**Found by** a tester who attacked the fix of A4g, on real processes.

**How it showed.** In [A4g](A4g-slow-move.md)'s case the leaver led, and was paused for half a second. Strong writes that began in the next 4 to 8 s ended `UNKNOWN`.

**Cause.** For a moment it counted as unwell, so the newcomer took its vote in the strong log, and it handed over to the laggard. Each change of leader stopped the log for two lags.

**Fix.** A leaver keeps that vote until it has been unwell for five seconds. One that has led in a laggard's place leads for five seconds more, unless it is stopping.
On real processes 18 of 416 requests failed with only an earlier form of the second, 5 with only the first, and none in two runs with both. The test needs only the first.

**Test.** `TestALeaverLeadsInPlaceOfALaggardWhileItsMoveWaits/the_leaver_pauses_for_a_moment`.

**Cost.** One that has really become unwell hands over five seconds later. On a saturated machine the tester also saw such a handover with no pause, whose trigger was not found.
