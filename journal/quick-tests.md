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

## A cheaper simulator

The profile is flat: ticks, frames and allocation each spread over hundreds of functions. These shares are from 18 scripts drawn at random, but for the last, which is from six seeds.

| change | share before | after |
| --- | --- | --- |
| A poll's members are shared by pointer in `recovery.Decide` | 8.5% | 1.3% |
| `tickRoom` counts who can acknowledge only if some disk is exhausted | 4.2% | 0.8% |
| Twins: numbers are appended in place, and an unchanged summary is not looked up | 17% | 14% |
| A retry searches the history only if its id was destroyed | 3.9% | not profiled |

Together, 11 seeds fell from 45 CPU-s to 40, side by side, and 140 scripts from 153 to 132, run at different times. Every digest was the same.

**No gain, or not done.**
- *Huge pages for the heap:* 10.6 CPU-s against 10.4. Collecting at 1600% as well gave 9.7, for three times the heap.
- *Comparing twins only when a log has moved* would remove much of the 14%, but would miss state that changes between entries.
- In a flood of cold large keys, most of the CPU goes to `Arena.Trim` copying entries that it keeps. That is the product's cost too, but a change to what is evicted changes every run.

## Half an hour on two cores

`-short` alone cannot fit. The simulator's short tests cost about 1,600 CPU-s, and the tests that start clusters wait for about 1,900 s when they go one at a time.

| option, worked out from the times of 627 of the simulator's tests | result |
| --- | --- |
| Stop each run after 2 s | 780 CPU-s for 81% of the runs, but which ones depends on the machine, and it does nothing for clusters |
| Stop after so many frames | Repeatable, but a frame costs from 7 to 3,000 µs |
| Keep a table of costs, and run the cheapest | 380 CPU-s for 84% of the tests, but it is a list of 700 names that goes stale |
| **One test in N, by the length of its name** | 427, 394 and 402 CPU-s for the three thirds. It serves clusters too, and needs nothing in the tests |

N is 3 for the simulator and 6 for clusters, to give each about five minutes at most. Raise it as they grow.
Pinned to two cores, the default sample passed in 186 s (371 CPU-s) for the simulator, and in 205 s for clusters. So the totals above, from a busy machine, are about 1.5 times too high.
Add 150 s to build, which is a guess, and 265 for lint, 260 for unit tests and 110 for sockets, which are scaled from CI: about 20 minutes. The whole has not been timed on two cores.

## One pool, longest first

**Problem.** CI had grown to 15 minutes. Two lanes ran the packages of real processes in turn, and `faults`, `interop` and `porting` used one cluster at a time.

Timed one by one, those tests add up to about 1,700 s, and the longest takes 150. Most use under one core, and the heaviest 2.3. So eight at once need about 210 s.

| option | result |
| --- | --- |
| More lanes of whole packages | Not tried again: a dozen clusters that started together had failed twice |
| A lock file for each place, taken in `devtest.Start` | Not built. Many tests of `test/cluster` start their nodes by hand, and locks give no order |
| `go test -run NAME` for each test | Not built. It links the test again each time, beside tests with deadlines |
| **`go test -exec` hands each test program to a queue, which runs each test as a process** | `go test` still builds, vets and reads the flags. The first eight start a second apart |

The first whole run, on 32 cores, took 57 s to install and build, and 298 s in real time. Three tests there each waited a minute to fail, because they had not caught up with a change to recovery.
No test missed a deadline. The last phase cost 5,300 CPU-s, which is 170 s of 32 cores, but took 376 s beside other work. **Eight minutes is worked out from these, and has not been timed.**
On an idle machine the race detector's run of `storage/table` may end last: it took 327 s on the busy one.

**The simulator.** Its tests cost 3,700 CPU-s one by one, and 3,800 in the pool.
- *Wrong guess:* that much of that was the collector working on 32 threads. With two threads to a process the cost hardly fell.
- Twelve tests of random seeds take about two fifths. That is what they are for, and the profile above is flat, so the harness was not touched.
- The gain is in the order. `TestFixedSeeds` and `TestSeedsWithMoves` take over 300 CPU-s each, and now start first, with a thread for each 30 s.
- Five scripts reach 3.5 to 6 GB. Several processes could now do that at once, so the soft limit of each is 3 GB.

**Skipping what has passed.** Go's own cache of results would be finer, but a test's key there includes its folder, and CI clones into a new one.
So a stage hashes its files, tools, flags and variables. Only the simulator's files are narrowed to what it imports, since other tests read the manual.
