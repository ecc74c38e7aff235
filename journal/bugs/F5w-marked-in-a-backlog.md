# F5w: A heal took writes by a deadline that never came

**Found by** an independent test of the core. The fix of [F5r](F5r-refill-revived-expired-field.md) caused it.

**How it showed.** In a cut, `us` added boots to carts that had an hour. `ap` gave them 5 s, then an hour again, and then deleted and refilled them.
The heal took the boots from 500 carts of 500. A `PEXPIRE` and a timely `DEL` likewise took a member that had no lifetime.

**Cause.** A backlog shows in steps. Between two, `us` had the short deadline and not its end, and marked it. A mark loses to an extension, but
outranks a `DEL`, and it had ended the [binding](F5-lives-of-a-key.md) of writes that `ap` never saw.

| option | verdict |
| --- | --- |
| A mark shortens no binding | Brings back half of [F5s](F5s-rival-deadlines.md), and leaves the `DEL` |
| A timely `DEL` beats the mark | A removal would bring back what a reader had found gone |
| No marks until the backlog is in | Every key that expires in a heal would refuse its readers |
| Hold back only where a mark can do harm | Built |

**Fix** (at version 4). While a region in reach is over a second behind, a key is not marked until that has been heard up to the deadline,
if that deadline came in the backlog, and the key may hold a write that nobody who saw it left to expire by then. A key too large to be cached whole is taken to.
So is any key while neither other region has been heard up to the deadline, since that write may be yet to come from one, and the `DEL` from the other.

**What failed.** The first form did not ask how the deadline had come. A stopped shard then passed for a backlog, and `verify --scenario last-copy` refused
reads in 2 runs of 10 (`TestAKeyWhoseDeadlineRacedAWriteExpiresThoughNoStreamMoves`).

The second looked only at the marking region's copy. An independent test of the fix cut all three regions apart: `eu` got the deadline before
the boots, marked it, and 200 carts of 200 lost them. None does now. To hold back every deadline that came late would be simpler, but one
lagging region would then hold up each `SCAN` in the other two.

**Cost.** A reader of such a key waits for the backlog, or gets `NOQUORUM`. In a region that has been cut off from both others, that is any key whose
deadline has arrived and passed, until their backlogs reach it. An independent test measured 1.29 s for the slowest such read in a heal, against 0.06 s,
and `NOQUORUM` in a region whose links both lag by 2.5 s ([F1r](F1r-lag-holds-up-expired-keys.md)).

**What stays.** If a second cut falls between the deadline and its end, the mark is made, as in [F1](F1-extended-key-destroyed.md).

**Tests.** `TestADeadlineThatWasRemovedInTimeTakesNothingThoughItArrivesLate`, `TestADeadlineThatWasRemovedInTimeTakesNothingInARegionThatLacksItsRival`.
