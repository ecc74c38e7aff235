# Slower rounds save little

## The problem

Nine nodes at 400,000 requests a second answer about 22,500 for each CPU-second, and the aim is 40,000. They use eight cores even at 20,000, and on separate machines with 30 shards
a leader's lanes were 77% busy at 63,000. So we guessed that rounds, frames and wake-ups were most of the cost, and that fewer of them would close much of the gap.

## The trials

Each candidate was a switch. All nodes changed switches together, every second on one machine and every three on nine, and each figure is the median of its seconds.
[The patch](tempo-trials.patch), against 8d844a74, has the switches and the script.

On one 32-core machine at 450,000, the host was quiet in one run of three for each number of lanes. These are those runs, with three seconds for each cell, so a difference under 0.4 of a core is noise.

| | cores, two lanes | write p99, ms | cores, one lane | write p99 |
| --- | ---: | ---: | ---: | ---: |
| nothing | 18.4 | 11.9 | 14.9 | 15.1 |
| lanes nap for 400 µs, not 200 | 18.4 | 10.0 | 14.3 | 11.7 |
| the clients' loop does | 18.4 | 9.2 | 15.1 | 12.4 |
| naps and turns that Go's scheduler is not told of | 18.8 | 9.1 | 14.9 | 14.0 |
| loops always nap | 18.3 | 9.8 | 14.7 | 15.3 |
| regional rounds of 2 ms, not 1.5 | 18.0 | 9.0 | 15.7 | 13.5 |
| strong rounds of 16 ms, not 8, which cost a strong write 15 ms | 18.0 | 10.2 | 14.9 | 15.2 |
| TCP delays its acknowledgements | 18.6 | 9.8 | 14.8 | 12.5 |
| ticks of 10 ms, not 5 | 18.3 | 10.0 | 14.6 | 13.8 |
| frames with nothing urgent wait for 4 ms | 18.7 | 10.2 | 15.2 | 14.0 |
| frames within a region are 750 µs apart, not 250 | 18.7 | 10.6 | 15.1 | 16.5 |
| both lanes' rounds begin on one beat | 19.1 | 11.9 | 15.4 | 13.7 |
| that, and the log waits 150 µs so that they share a sync | 18.8 | 11.1 | 15.1 | 15.0 |

On nine machines with cold data there was one run of 96 s for each half of this table. The first had version 5's reads, and the second had [cold reads outside the lanes](cold-reads.md) and [loans](loans.md).

| | cores of all nine | against nothing |
| --- | ---: | ---: |
| **at 126,000 a second:** nothing | 26.2 | |
| ticks of 10 ms | 25.1 | -4% |
| ticks of 20 ms | 24.2 | -8% |
| regional rounds of 4 ms | 26.0 | -1% |
| strong rounds of 16 ms | 26.2 | 0% |
| **at 189,000:** nothing | 28.0 | |
| the frontier moves every 15 ms, and not at every tick | 27.5 | -2% |
| every 20 ms | 27.9 | 0% |
| that, with ticks of 10 ms | 26.9 | -4% |
| all loops always nap, for 400 µs, and seldom ask for help | 26.7 | -5% |

## The choice

None was kept. The best saves a twelfth, and would slow everything that goes a step a tick, such as a heal or the collection of tombstones. Longer naps would add to the latency of every light load.

## What stands in the way

**The guess was wrong: most of the cost is for each request, and it is spread thin.** When the machine was so crowded that a write took 83 ms, and rounds cost next to nothing, nine nodes still answered only 44,000 a CPU-second.
So even free rounds would barely reach the aim. This is that run's profile, with the kernel.

| | % of all CPU |
| --- | ---: |
| applying the logs, which each of nine replicas does for every write | 18 |
| the rest of the lanes: requests, Raft, ticks and frames | 27 |
| the clients' connections, of which reading the cache and building replies is 9 | 29 |
| checkpoints | 8 |
| the log's commits | 4 |
| Go's scheduler and collector | 9 |
| all else | 5 |

Below that no function has over 3%. What is left is to apply a write on fewer replicas, or to give a lane one log for all its shards. Each is [a new design](one-leader.md#options).
