# Making CI quick

**Problem.** CI took 18 minutes on 32 cores, most of which were idle.

All figures are from a virtual machine that other work shared, and whose host took a third or more of its time under load. Trust the ratios more than the seconds.

| change | by itself |
| --- | --- |
| `recovery.Decide` leaves its two trial decisions to `Explain`, which only `status` calls, and copies fewer members | 22% of the CPU of 20 seeds fell to 14%, with the same digest |
| The simulator's tests collect at 400% | 49 CPU-s fell to 30 on the scripts of bootstraps; a soft limit bounds the heap, which once reached 24 GB |
| 112 of the simulator's tests call `t.Parallel` | They had run in turn before any other began: a test is not parallel because its subtests are. Not timed alone |
| Two slow tests of memory get a process of their own | They had held up the rest for 115 s |
| `test/cluster` and `test/backup` run four clusters at once | 342 s and 175 s fell to 172 s and 92 s, on a busier machine |
| Mutants are type-checked, not compiled | 325 CPU-s fell to under 20 |
| Stages run together, and those with deadlines have half of the cores | See below |

**Not done.**
- *Deciding only when the poll changes.* A poll's answers share slices with live state, so this needs a deep copy and a deep comparison, and a field that either forgot would stall a recovery.
- *Comparing twins less often* (12% of the simulator). It would weaken the check.
- *No collection below 1 GiB* took 25 CPU-s against 30, for six times the memory. Turning off preemption, or the return of pages, changed little.

**Wrong guesses.**
- That the simulator was bound by CPU alone. It first spent minutes on a few cores.
- That only real processes mind being starved. Beside the simulator and the race detector, tests of `identity` and `transport` failed. Every package whose tests import `net` now runs on the cores of the real processes.

**Where it stands.** Two whole runs were stopped at 500 s, with the simulator and the race detector unfinished and other programs on the same cores. Six minutes has not been shown.
In the second, the stages of real processes took 105 to 332 s each. Half of a host that is this busy is too little for the simulator's hour of CPU.
The longest single tests are `TestPromisesHoldUnderFaults`, `TestAnAttemptAtAPausedNodeIsNotAppliedAgain`, which builds the program again, and pebblestore's under the race detector.

**Two cores.** With `-short` each script plays one seed, not five.

**The simulator on every core, at the lowest priority,** was tried to shorten its path, with four packages of clients at once. Steal time rose to 54%, and three tests in real time failed on stalls of over a second:
a priority means nothing to the host of a virtual machine. 

**Half of the cores for each kind** failed too, with nothing else on the machine: two tests in real time missed their deadlines, and a weak write's median was 150 ms.
The simulator was still running after ten minutes. So the tests in real time now go first, with the machine to themselves, and all else follows.
The simulator's package needs over 4,000 CPU-seconds, and six minutes in all would take making that cheaper.

**Deciding less often** as a wait grows removes most of `recovery.Decide`, which a profile put at 15% of the simulator. It was not timed alone.
With `-short` the package still took 3,350 CPU-seconds before that, so two cores cannot run it in half an hour.

**Four or five stages in real time at once** failed twice when the host gave the machine only five to ten cores: a dozen clusters started together,
and a test of 2 s took 28. They now run two at a time, which adds about seven minutes.
