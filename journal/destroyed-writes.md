# Judging a run in which writes are destroyed

**Problem.** The one permitted loss is of a write whose every copy was destroyed or struck. No seed exercised that rule:
each fault that took a region's disks first stopped its clients and waited for another region to have their writes. So nothing
tested what the store does around a real loss, and nothing showed that it loses no more than it may.

## Which writes were destroyed

| option | for | against | |
| --- | --- | --- | --- |
| Whatever is missing at the end | no knowledge of the core | excuses every loss | reasoned |
| Whatever a region acknowledged in its last moments, or in a cut | the same | excuses writes that another region or a snapshot held, which are the ones that recovery can drop | reasoned |
| Search every surviving table for the write's cells | independent of the logs | a later value includes an earlier one, so an overwritten write seems to survive | reasoned |
| Look for its entry on the region's remaining disks, and its stamp in the others' streams | exact | needs one hook in the core | **built** |

The regional machine reports each write that it applies, with its stamp, and the world notes where in the log that was. A write
survives if a remaining disk's log passes through that point, or if another region has committed its stream up to that stamp. The strong
log needs no search, because the barrier lets a weaker write in only once a second region has it. If that were false, a
strong read would show a destroyed write, which fails the seed.

A write with no such copy may still be in a frame, in an entry that nobody has applied, or on a struck machine that returns in time.
The world does not search those. It counts the write as destroyed, and takes that back if any replica goes on to hold it, in the history
from before the loss. That can only make the checker stricter, since the write is then owed from the start. In 800 seeds that
mixed these faults with seven others, 1,041 writes had no certain copy, and 142 of them turned up.

## What the checker is told

One field, `DestroyedAt`, on the write's operation. Until then the write is owed as usual. Afterwards it is not
owed and must not be shown. Two kinds of conclusion that rested on it lapse with it: that a value which it replaced can never
come back, and that a count which included it can never fall. A count may fall by the destroyed increments and no more.

Dropping destroyed writes from the record would have been shorter, but the reads that saw them would then show values that were
never written, and would have to be dropped too.

A repeat whose `ONCE` id was destroyed can take effect again, and the checker identifies a write by its value. Teaching it two
writes with one value would have touched every check. The simulated client holds back just those repeats, and a script covers them.

## What it cost, and what it found

With `destroy`, `strike-last`, `maroon` and `rollback` all among the ordinary faults, 400 seeds simulate 77 minutes rather than 73, and one in seven
destroys a write. The allowance of `BEHIND` in a region that was being rebuilt proved needless, and is gone.

The first form of `destroy` missed a mutant that resumes on one region's answer, in all of 40 seeds: the region that had the writes relayed them
to the third before the destroyed one had restarted. Keeping that region from working meanwhile, while one of its machines is still heard, catches it in 5 of 40.

One mistake was in the oracle itself. It knew a write by its stamp, and a command that changes nothing shares its stamp with the next. The
result was a false alarm, not a missed loss.

The seeds found two wrong answers, which [a new sweep](resweep.md) mends. Both come from a region
resuming on the word of the other regional logs alone, while the strong log still has business with its old history.
