# Rounds that cost what the load needs

**Problem.** Nine nodes used over eight cores at 20,000 ops/s, and each synced 1,000 to 1,200 times a second. By a count on paper, three
rounds in four carried nothing of a client's: only another region's batch, or a step of the frontier. A write waited behind their syncs.

**Method.** Each candidate was behind a switch, and `scripts/trial` changed the switches every second of one run, in random order.
A figure is one run's median second, on 32 cores of an EPYC Milan, which is slower than the machine of earlier pages.
The switches are in `0b72af5` and `8ac139c`. Those were rebased after the runs, and need an unused import removed from `peers.go`.

## Options, with the log in Pebble

Three runs, with 40,000 items and 60,000 users. Rows marked + add to the one above.

| at 20,000 ops/s | server cores | write p50, ms | p99 |
| --- | --- | --- | --- |
| as it was | 8.7, 8.4, 8.1 | 3.2, 3.1, 2.9 | 5.3, 4.9, 5.2 |
| + naps and waits that bypass Go's scheduler | 8.5, 8.3, 8.0 | 3.2, 3.1, 2.8 | 5.6, 5.5, 5.3 |
| + **other regions' writes wait up to 5 ms, and leaders join each other's rounds** | 8.3, 7.5, 7.2 | 2.9, 2.6, 2.5 | 4.7, 4.6, 5.3 |
| that, with no naps and rounds of 0.5 ms | 8.0, 7.8, 7.5 | 2.7, 2.6, 2.4 | 4.3, 4.6, 4.7 |
| that, with ticks and waits of 10 ms, and no naps in the core | 7.0, 7.1, 6.4 | 2.6, 2.5, 2.2 | 6.8, 4.2, 5.2 |
| that, with the crowded tempo below, and no naps in the core | 7.0, 6.5, 6.4 | 3.9, 3.8, 3.7 | 6.1, 6.3, 6.4 |

| at 400,000 ops/s | server cores | write p50, ms | p99 |
| --- | --- | --- | --- |
| as it was | 16.9, 16.4, 16.9 | 7.6, 6.1, 6.3 | 19.8, 14.8, 13.8 |
| + the first two changes above | 17.1, 16.2, 16.7 | 7.3, 6.1, 5.6 | 15.5, 12.0, 13.8 |
| + **the crowded tempo: rounds of 2 ms with one sync, and strong rounds of 4** | 16.0, 14.5, 15.4 | 7.0, 5.8, 6.4 | 16.1, 14.0, 16.9 |
| that, forwarding only just before a round | 15.3, 14.7, 15.0 | 8.1, 6.9, 7.1 | 20.7, 17.7, 15.2 |
| that, with rounds of 3 ms and naps of 0.4 | 15.7, 13.3, 13.5 | 8.1, 6.9, 7.1 | 23.4, 13.6, 14.4 |
| that, with each node held to three cores | 15.9, 14.0, 14.2 | 7.5, 5.7, 6.6 | 17.5, 13.7, 16.6 |
| that, with time slices of 0.1 ms | 16.5, 15.1, 14.9 | 7.9, 6.6, 6.4 | 19.1, 13.8, 15.4 |

In two earlier runs, one of them on a busy host, twelve threads for six and a collector that ran only at its memory limit changed no more than the noise.

**Choice.** The bold rows. The crowded tempo costs over a millisecond when the load is light, so a lane takes it only from 5,000 commands a second.
That threshold is reasoned, not searched for. We meant to go by how busy the loop is, but rounds alone keep it 45% busy at 20,000 ops/s, against 85% at 400,000.
Longer ticks would delay every stream, and so strong writes.

**No common clock.** A prototype aligned rounds by the wall clock. Here a leader that gets another's entries starts its own round up to half a period early.
Of any two, one is in its later half, so they fall into step. Real nodes then synced 500 to 525 times a second. In the simulator, taking out either that
rule or the gate raises the syncs by half.

**Wrong guesses.** We expected the scheduler's hand-offs to be most of a light load's cost, and bypassing them saved 1 to 2%. We also expected fewer rounds to mean
fewer turns. A loop still takes about 4,000 a second at 20,000 ops/s, at 0.1 ms each.

**The hot path is flat.** In a profile with the batches of 400,000 ops/s, applying was 15% of a node, and no function of ours over 3%. We removed the largest
sources of small allocations, about 1% of the profile. Changing a count in place could save under 2%, and was not built.

## With the segment log and sliced checkpoints

Three more runs, made in the same way.

| | server cores | write p50, ms | p99 |
| --- | --- | --- | --- |
| 20,000: no switch on | 8.4, 7.9, 8.2 | 2.5, 2.5, 2.6 | 4.2, 4.7, 5.0 |
| + **waiting and joining** | 8.5, 8.0, 8.3 | 2.3, 2.3, 2.4 | 4.5, 5.8, 4.2 |
| + bypassing the scheduler, in the log's goroutine too | 7.2, 7.9, 7.4 | 2.2, 2.2, 2.2 | 4.1, 4.1, 5.1 |
| 400,000: no switch on | 15.8, 15.1, 15.3 | 4.7, 5.3, 5.5 | 12.3, 14.6, 14.7 |
| + **waiting and joining** | 15.8, 15.0, 15.1 | 4.5, 5.3, 5.3 | 13.2, 15.6, 15.3 |
| + **the crowded tempo** | 14.5, 13.7, 14.1 | 5.7, 5.7, 5.8 | 15.1, 12.7, 13.0 |
| + bypassing the scheduler | 13.9, 13.6, 14.0 | 4.8, 5.0, 6.1 | 10.7, 12.1, 18.0 |

So with cheap syncs, waiting saves no CPU at light load, and only 0.2 ms. The crowded tempo saves 8% of the CPU and three syncs in five. It adds 0.3 to 1 ms to the median,
and does not move the p99. Bypassing the scheduler now saves 1 to 15% at light load. It is not in the product, and should be tried next.

The product itself, in runs of 4 to 7 s. These p99s are of causal writes in the whole run. Nothing failed, and no answer was wrong.

| ops/s | p99, ms | ops per CPU-second |
| --- | --- | --- |
| 300,000 | 9.4, 11.1, 11.2 | 23,100 to 23,300 |
| 400,000 | 12.8, 13.2, 15.2 | 28,600 to 29,400 |
| 800,000 | 55, 43, 44 | 45,700 to 46,500 |
| 200,000, a tenth strong, Zipf 1.2 | 16.8, 16.5, 19.2 | 13,800 to 14,700 |

**Why latency rises beside idle cores.** At 400,000 a node's one loop is busy 82 to 86% of the time, and a write must pass through such a loop about five times.
Of each second, applying takes 310 to 335 ms, receiving frames 125, sending them 100, new calls and finished syncs 80, and ticks 30. A frame costs 20 µs to send.
About 20 turns a second take over 2 ms, and the kernel had preempted four in five of those. Page faults caused almost none. The generator takes another 3.4 cores.
At 20,000 a node sends as many frames as at 400,000, about 4,600 a second, and its threads are switched 12,000 times. Those are what is left to cut.

## Against 8e9f96d, with everything together

`scripts/benchmarks --rates 20000,200000,300000,400000,800000 --seconds 6 load`, three alternating runs at 1448ae6. The host kept the machine
waiting for 42 to 122 CPU-seconds in each. These are weaker writes' p50 / p99 in ms.

| ops/s | 8e9f96d | now |
| --- | --- | --- |
| 200,000 | 4.0 / 10.6, 3.4 / 7.7, 4.4 / 14.8 | 5.4 / 16.5, 5.2 / 11.4, 4.7 / 36.1 |
| 300,000 | 5.5 / 13.7, 4.2 / 11.5, 9.0 / 20.6 | 5.6 / 15.6, 5.1 / 10.8, 5.1 / 15.9 |
| 400,000 | 15.9 / 48.4, 5.5 / 18.9, 6.6 / 17.9 | 8.8 / 39.2, 7.0 / 22.8, 6.2 / 14.0 |
| 800,000 | 206 / 1,163 with 162,206 failed, 184 / 561, 26 / 77 | 115 / 224, 61 / 158, 24 / 57 |

At 200,000 the median is a millisecond worse, and a strong request's about 7. The crowded tempo is the suspect: its threshold is probably far too low. [It was](slow-writes.md).
