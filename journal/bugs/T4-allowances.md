# T4: allowances that could hide a violation

**Found by** the review of 0b1e928.

Each was found by reading the tests. None was seen to hide a bug.

| allowance | now |
| --- | --- |
| Seven seeds in eight read each key strongly before comparing copies, which publishes an outcome that the sweep forgot | Every seed and script gives the sweep up to 10 s, compares the copies, and only then reads strongly |
| The simulator's 30 s for convergence began after several waits of up to 20 s each | They begin when the last fault ends |
| `verify` forgave two misses, or 2%, in each stretch. A refused client sends little, so a total outage showed as four | One miss fails the run |
| `verify` owed a token from another region nothing under any fault | It is excused only if it must pass between the rest and a region that the fault lists as `Apart` |
| The outage tests only reported a recovery that missed its target | It fails the test |

`TestServiceDuringACut` and `TestAFaultThatPartsNoRegionsExcusesNoToken` show that the new rules of `verify` can fail.
The checker's other examples list no faults for their errors, and had passed on the two forgiven misses; they are now judged with `FaultsUnknown`.

With no miss forgiven, `TestPromisesHoldUnderFaults` passed six runs of six on two cores of a busy machine, and missed none of about 21,000 owed answers in each.

## Two false alarms

- **Seed 3000311.** A count fell by increments that were destroyed with two regions, and the checker allowed only for those made in the reader's.
  The world now records which regions had a destroyed write, and until when. A count may fall by those that its region had, and no others
  (`TestACountFallsByWhatTwoRegionsLoseTogether`, `TestATotalFallsOnlyByDestroyedWritesThatItsRegionHad`). A new increment no longer hides a fall.
- **Seed 1048628.** Every copy of a repeated write was destroyed, and its first attempt, long in doubt, then took effect. The simulator kept one write for each `ONCE` id.
  It now tells the checker when an id took effect anew, which is allowed only after the earlier effect was destroyed
  (`TestAnAttemptInDoubtTakesEffectAfterItsRepeatIsDestroyed`, `TestAnAttemptInDoubtMayTakeEffectOnceItsRepeatIsDestroyed`).

Both seeds fail with `--lasting` at 0b1e928, and pass on the same core with the mended checker.

## What seeds left out

Six [new faults](../../internal/harness/sim/README.md#what-comes-back) bring back what the cluster has gone on without. To see that they can fail, each was run
on the core of 0b1e928, with 80 seeds and three nodes a region:

| `old-snapshot` | `fast-strike` | `strike-running` | `replace` | `freeze` | `add` |
| --- | --- | --- | --- | --- | --- |
| 1 failed | 7 | 3 | 52 | 48 | 0 |

**Cost.** Each seed and script waits for the sweep, which adds a few simulated seconds of an idle cluster.
