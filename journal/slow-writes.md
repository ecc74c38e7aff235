# Where a slow write's time goes

**Problem.** After lanes, the log store and [pacing](pacing.md), 400,000 ops/s still missed the 10 ms limit, and 200,000 had got worse.

**Method.** A quarter of the weaker writes were timed at each stage, and each slow one was blamed on the longest event beside it in its region.
Settings changed at random every second of a run. The code is a patch to eb8e419, in the commit "Keep the trace of slow writes, and the experiments' switches".
The machine had 32 cores of an EPYC Milan, and 60,000 or 100,000 items and users. Its host took away from none to ten cores, and on a quiet one the
same work still varied by 15%. So only comparisons within a run are close. No answer was wrong.

## The stages

At eb8e419 and 400,000 ops/s, in ms:

| | to the core | into its log | durable | applied | answered |
| --- | --- | --- | --- | --- | --- |
| mean | 0.7 | 1.7 | 2.0 | 1.2 | 1.0 |
| the slowest 2% | 3.1 | 4.2 | 4.2 | 2.3 | 2.5 |

No stage stands out, since each waits for the same loop. That was 82% busy, and spent a fifth of its time in turns of over 1.5 ms.
A sync took 0.54 ms, and the tail was no shorter with the stores in memory.

## Three causes

1. **Threads overslept.** We let the runtime's monitor thread oversleep by 2 ms, and every thread that it started inherited that: 9 to 30% of
   the others. A nap of 0.2 ms on one lasted until some other timer fired. With the naps alone mended, a median second's p99 went from 28 to 21 and from 23 to 19 at 400,000,
   on a busy host. Nothing showed at 20,000, or on a very busy host. Only privileged processes were affected.
2. **Tombstones fell due five seconds' worth at a time,** in all shards together. By a count on paper, collecting them tripled a lane's work for a third of a second.
   The first such burst fits [the eleventh second](checkpoints.md). A busy lane now takes 12 keys a round, and not 96, while that keeps up. So does the sweep.
   Before, every fifth second had a p99 of 14 to 21 among others of about 9. After, on a slower day, the seconds had 10 to 20 around 15, and no period.
   The two were not run in turn. Moving the horizon more often was rejected on paper, since each step costs a strong entry.
3. **The gate cost more than it saved.** At 200,000 a write's p50 / p99 was 4.6 / 9.8 with the crowded tempo and 3.6 / 8.1 without, for 8% more CPU.
   A busy lane now has rounds of 1.5 ms, strong rounds of 8, and no gate. A strong read's median rises from about 51 to 56 ms.
   The thresholds of 8,000 and 35,000 commands a second are reasoned, and not searched for.

## Each setting by itself

Six runs of 42 to 54 s drew all of these afresh each second, with one to three lanes at 400,000 to 550,000. These are the fitted effects on a write, in percent,
as the mean of the runs. The errors are about 1, 4 and 0.5.

| | p50 | p99 | CPU | kept? |
| --- | ---: | ---: | ---: | --- |
| rounds of 2 ms and the gate, against 1 ms | +10 | +5 | -3 | only near saturation |
| rounds of 2 ms, and no gate | +4 | -5 | -3 | as 1.5 ms |
| strong rounds of 8 ms, against 4 | -8 | -13 | -2 | yes |
| applying only 6 KiB in a turn, so that frames wait less | +2 | +8 | +1 | no |
| naps and the committer's wait bypass Go's scheduler | +1 | +1 | 0 | no |
| a slack of 5 µs, against 50 | +1 | 0 | +1 | no |
| frames in a region 0.5 ms apart | +2 | -4 | 0 | no |
| no naps in the core | -1 | -3 | +1 | no |
| fewer TCP acknowledgements | -3 | -4 | 0 | no |
| three cores reserved for each node | -9 | +4 | -4 | no |
| `SCHED_BATCH`, so that a thread which wakes preempts none | -3 | -2 | -2 | no; but -7 and -10 in one run after the second fix |

**Wrong guesses.** Slicing the applying should have spared three of a write's waits, and did not. Waking the committer by a futex cut that step
from 0.24 to 0.09 ms, and moved no write ("Wake the log's committer through the kernel"). Huge pages under the heap saved 4% of the regional logs' time.
Collecting garbage at the same moment in a region gained nothing. A heap of 700 MiB gave a p99 of 15.4 against 16.1, in single runs.

## What is left

400,000 does not hold. These are whole runs' p99s at that rate on a fairly quiet host, with various of the settings above:

| | write p99 | server cores |
| --- | --- | --- |
| one lane | 12.0, 13.8, 15.0, 15.2, 16.1 | 14.3 to 16.0 |
| two lanes | 10.0, 10.3, 10.9, 11.3, 11.5 | 17.7 to 19.9 |
| one lane, and three shards for six | 9.5, 12.7 | 12.5 to 14.8 |

Two lanes come nearest with six shards. They take a quarter more CPU, had a p99 of 24 at 550,000, and of over 100 at 400,000 while the host took nine cores away.
Their slow writes coincide with Go's collector (35%), preemption (23%) and a slow sync (21%).
At 20,000 ops/s a node still sends 4,300 frames a second, and no setting tried there saved over 2% of the CPU.

## The defaults, against 8e9f96d

Three alternating runs of 15 s at each rate are in [the manual](../docs/performance.md#nine-nodes), as of e5394485. The regression at 200,000 is gone:
6.2 and 6.8 ms in the quiet pairs, against 9.6 and 9.5. At 400,000 nothing was gained: 16.4 and 17.7, against 16.3 and 16.5.
The longer strong rounds cost more than we had thought. At 200,000 a strong write's p50 in `us` went from 51 ms to 61 and 63.
