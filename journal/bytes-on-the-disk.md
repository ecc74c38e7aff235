# The bytes that reach the disk

**Problem.** Nine nodes share one disk. At 400,000 requests a second, [no long run held](long-runs.md) the write p99 of 10 ms. With a
[long tail of sizes](load-generator.md#a-long-tail-of-sizes) at 120,000, an independent driver saw 43 to 45 ms, where 18d0064d had 21 to 32.

All figures are from a 32-core EPYC, one run each, straight after the load. [The patch](bytes-on-the-disk.patch) has the counters, the switches and the script.
"Large" is the `large-values` mix of `scripts/benchmarks`. "Heavy" adds `--mix edit=3,message=1.5 --once`.

## Why large values were slow

The suspects were the second lane, lanes that copy large values, the collector, and checkpoints. It was none of them.

| 120,000 a second, for 20 to 24 s, on a quiet host | write p50 / p99, ms | disk, MiB/s | of that, merges | ms a second in commits of over 3 ms |
| --- | --- | ---: | ---: | ---: |
| large, 18d0064d (the host took up to a core) | 4.8 / 14.0 | 131 | | |
| large | 4.3 / 11.9 | 303 | 175 | 87 |
| large, one lane | 4.2 / 11.6 | 304 | 183 | 75 |
| large, with the folders in memory | 2.6 / 5.6 | 0 | | 0 |
| heavy | 6.3 / **39.7** | 431 | 189 | 406 |

**It was the merges that the load had left.** They wrote six times as much as the checkpoints, and read as much again. 18d0064d has Pebble, which puts its compactions off until it is searched.
The disk allows a burst and then holds its writers to a rate. The heavy run's p99 was 10 to 19 ms for eleven seconds, and 33 to 50 once the burst was spent. Merges did give way, but only to commits of over 20 ms,
and never below 12 MiB a second on each node. Turns of over 3 ms took 4 ms of a lane's second, and the collector's assists under 1.

`shop` at 400,000 showed the same. Its p99 was 8 to 9 ms at 155 MiB a second. Then all nine nodes had their eighth checkpoints together, and it was 11 to 15 at 210 to 260.

## Bytes by cause

These are MB a second on one node, in `shop` at 400,000. Its users write about 4.2, counting keys, values and ids from the mix.

| cause | before | after | the least that would do |
| --- | ---: | ---: | --- |
| the region's own writes, at 134 bytes each | 1.6 | | |
| other regions' writes, and their publications of strong ones | 4.5 | | |
| the region's own publications | 0.4 | | |
| entries' preambles and rows' headers, which is all that an entry without a write has | 0.6 | | |
| the strong logs | 1.7 | | |
| **the logs' entries together** | 8.9 | 6.9 | 4.2 |
| sectors' checksums, and padding to 4 KiB, at 900 commits a second | 2.3 | 2.2 | 1.8 |
| checkpoints | 4.1 | 4.1 | about 3: each changed row once |
| Pebble: the streams' queues 0.1, the queue of deletions 0.3, `ONCE` ids 0.55, and their compactions | 0.9 | 0.9 | 0.3 |
| merges of runs, before a table is merged whole | 5.8 | 0 | 0 |
| **for each byte of a user's** | **5.2** | **3.4** | **2.2** |

The padding after the change is reckoned for as many commits; on a busy host there were 530 a second, and it was 1.4. After five minutes, waste has the tables merged whole.
By our reckoning that writes the live data once in about ten minutes, which is 1 to 3 MB a second more. With the wait cut to 45 s, it wrote 2.
A value is hardly ever written in the stream's queue, since that is trimmed before a checkpoint.

## What we changed

| change | its own gain in bytes | its cost |
| --- | --- | --- |
| **Merges yield sooner and further.** A commit is late from 3 ms on a quick disk. Merges that no reader needs fall to 1 MiB a second, and speed up by half for each overdue run. Pebble's do too. | Large: 303 to 142 MiB/s. `shop`: 202 to 153. The work is put off, and not saved. | Beside a late log, a fifth of garbage takes up to ten minutes more to go. |
| **Checkpoints pile up** to 40 in a store that fits in memory and is not searched. | It saves the first tier's merge, which was all of the merging in these runs. Large: 142 to 113 MiB/s, together with the next row. | After a restart, a cold key costs up to 32 more probes of filters for a minute. A table may have about 640 MiB more on the disk. |
| **The log compresses entries** with S2, from version 6. | Entries shrink by 22% in `shop`, and 7% in large, though no value compresses. | S2 does 700 MB a second on them, so about 1% of a core. Earlier releases cannot open the log. |

A store that has outgrown its cache, or is searched 2,000 times a second, merges as it did. It only gives way sooner, down to the old least pace.

## The tail after the changes is not known

The host was busy in all but one of the second set of runs. The p99 then follows the cores that the host takes, so these runs show bytes and not latency.
Commits were late anyway, so merges were at their least pace more often than they would be on a quiet host.

| run | cores that the host took | disk, MiB/s | write p99 of each ten seconds, ms |
| --- | --- | ---: | --- |
| `shop`, no change | 0 | 202 | 7.6, 10.8, 11.3, 12.3, 10.7, 17.0, 15.6 |
| `shop`, only yielding | 0 for 25 s, then up to 8 | 153 | 7.3, 7.4, 21.6, 37.4, 17.9, 14.3, 16.9 |
| `shop`, all, with whole merges after 45 s | 4 to 12 for 75 s, then mostly 0 to 2 | 135 | 146, then 19 to 39 for 80 s, then 12.9, 11.8, 18.8 |
| large, only yielding | 2 to 6 | 142 | 11.2, 14.1 |
| large, all | 3 to 13 | 113 | 40.4, 14.7 |
| heavy, all | 4 to 8 | 232 | 18.7, 20.6, 18.9 |

No request failed, and no answer was wrong. Heavy now stays under the disk's rate, and had half its earlier p99 although the host was busy. **No run showed the aim of 10 ms.**

## What stands in the way

- A value is still written twice on each node, in the log and in a checkpoint. That is nearly all of heavy's 232 MiB a second. To write it once, runs would have to point into the log's segments.
- Each region publishes a strong outcome and streams it to the others, so a hold can be in a node's logs four times.
- A new segment is filled before it is used. A ring that grows, as after a minute of idleness, writes each byte twice, and unpaced. With the longer ring of the trial below, the worst second's p99 rose from 8 to 14 ms meanwhile.

## What did not help

| tried | result |
| --- | --- |
| Checkpoints a third as often, with three times the memory for changes | They wrote as much: 4.2 MB a second against 4.1, and 9.6 against 8.0 in heavy. Both include the end of the load. Few keys are hot enough to repeat. The live heap grew by 120 MB, and filling the longer ring wrote 1.7 to 4.7 MB a second. |
| S2's better mode | It saved 1.4% more, at half the speed. |

We guessed that the second lane was to blame, since the two releases were level on 28 cores. It costs CPU in this mix, 7,400 requests a CPU-second against 10,300, but no latency.

## Putting merges off lost

The first two changes above were taken out of the sorted runs again. [The patch](bytes-on-the-disk-put-off.patch) has them. Compression stays, and so do the earlier test of lateness and Pebble's yielding.

They were judged on runs of at most four minutes, and work that is put off comes due. In [a run of 13 minutes](long-runs.md#long-runs), the disk's writes rose from 140 to as much as 554 MiB a second after the fifth, and 20,997 requests failed.
These are single runs at 400,000 a second. The last two were made in one sitting.

| | write p99 of each of the first eight minutes, ms | MiB written a second | failed |
| --- | --- | --- | --- |
| merges put off | 8 to 9 for five, then 15 and more | 118 to 490 | 20,997 in 13 minutes |
| merges not put off | 9.1, 9.7, 9.9, 11.5, 9.2, 9.7, 10.5, 10.7 | 136 to 213 | none |
| 36e9715b, with 2.5 to 5 cores of steal in its first 100 s | 22.4, 14.4, 10.4, 10.7, 10.4, 10.5, 12.6, 8.9 | 147 to 275 | none |

A change to when background work is done must be timed for longer than its longest wait, which here was five minutes.

## The last three minutes

Eight minutes were too few as well. With no merges put off, the same rise came after ten. These are single runs of 13 minutes at 400,000 a second, and no request failed in any.

| build | windows that held, of 78 | write p99 of the last three minutes, ms | MiB written a second, before and then |
| --- | ---: | --- | --- |
| 36e9715b | 55 | 8.9, 8.4, 11.5 | 160 to 280, and 180 to 290, rising at the end |
| no merges put off | 51 | 34.8, 32.4, 65.5 | 140 to 220, and 260 to 555 |
| and tiny collections saved whole only where they are often fetched | 45 | 17.4, 59.6, 79.4 | 120 to 210, and 200 to 552 |
| and all pacing as in 36e9715b | 21 | 26.8, 56.1, 71.7 | 120 to 270, and 250 to 530 |

The disk's reads rose as much as its writes. In the last run, a node's sorted runs grew by 40 MiB a second, against 7 before, and Pebble's tables by 5 to 8, against 1 or 2.

**Two wrong guesses.** We took the cause to be caches that had just filled, so that tiny collections were saved whole. The rule that limits that (`table/together.go`) changed nothing here, though its commit says otherwise. Nor was it the pacing.
