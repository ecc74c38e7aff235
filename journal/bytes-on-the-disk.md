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

## A disk at a quarter free

**Problem.** In `scripts/benchmarks --peak 400000 --minutes 13 long`, from about second 620, the disk's writes and its reads each rose from 170 to between 350 and 550 MiB a second, and the write p99 from 10 to between 35 and 80 ms.
That was in three runs of three. 36e9715b stayed at 180 to 290 MiB a second and 8 to 12 ms, in one run.

**Cause.** The machine's disk has 252 GiB, of which 78 were free, so the run takes it under a quarter free. Since [D5](bugs/D5-backlogs-filled-small-disks.md), each such crossing had the stores act for a minute as on a full disk:
merges had no pace, and took any table with a sixteenth of garbage. That freed just enough to make the disk roomy, so it crossed again, and the minute never ended. Any disk that fills slowly would do the same at that mark.

**Fix.** The haste is for the garbage of a backlog that is shed. It now needs a 64th of the disk in state outside the runs, which is where backlogs lie. The test is `TestOnlyABacklogHasGarbageFreedInHasteWhenRoomRunsShort`.

These are one run each, by minute, on a quiet 32-core machine (EPYC). Before is 76b93356, whose storage is that of 21d016a4. [The patch](bytes-on-the-disk-haste.patch) has the counters and the script. No request failed in either.
The disk's rows are MiB a second in all, and the stores' are the mean of one node.

| figure | fix | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| write p99, ms | before | 12.0 | 12.4 | 15.6 | 10.4 | 10.0 | 9.7 | 10.3 | 10.4 | 9.9 | 20.4 | 20.7 | 56.1 | 102.4 |
|  | after | 13.6 | 12.5 | 11.8 | 10.6 | 9.7 | 10.2 | 12.1 | 12.1 | 11.8 | 11.5 | 10.9 | 10.3 | 11.9 |
| steal, cores | before | 0.5 | 0.7 | 0.4 | 0.1 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
|  | after | 0.7 | 0.2 | 0.1 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| the disk's writes | before | 163 | 165 | 161 | 170 | 160 | 166 | 188 | 202 | 213 | 184 | 377 | 431 | 492 |
|  | after | 158 | 172 | 165 | 167 | 161 | 168 | 184 | 199 | 208 | 193 | 167 | 169 | 174 |
| the disk's reads | before | 68 | 87 | 93 | 121 | 135 | 122 | 135 | 152 | 162 | 123 | 343 | 364 | 424 |
|  | after | 64 | 93 | 93 | 117 | 138 | 128 | 132 | 149 | 159 | 140 | 142 | 136 | 132 |
| whole merges' writes | before | 4.0 | 2.7 | 0.9 | 0 | 0 | 0 | 2.7 | 5.4 | 5.3 | 1.7 | 17 | 21 | 28 |
|  | after | 3.6 | 3.1 | 0.8 | 0 | 0 | 0 | 2.4 | 5.0 | 4.9 | 2.6 | 0 | 0 | 0.2 |
| tables begun for garbage | before | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 21 | 25 | 32 |
|  | after | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| tables begun after the wait | before | 0 | 0 | 0 | 0 | 0 | 0 | 8.8 | 13 | 2.0 | 1.5 | 0 | 0 | 1.0 |
|  | after | 0 | 0 | 0 | 0 | 0 | 0 | 9.6 | 12 | 1.6 | 1.7 | 0 | 0 | 6.0 |
| tiers' writes | before | 0 | 1.0 | 2.0 | 3.3 | 2.3 | 2.3 | 1.9 | 1.2 | 2.3 | 2.3 | 1.9 | 1.0 | 0.4 |
|  | after | 0 | 1.0 | 2.2 | 3.0 | 2.2 | 2.3 | 1.9 | 1.3 | 2.2 | 2.3 | 2.7 | 2.5 | 2.8 |
| Pebble's compactions | before | 0.2 | 0.5 | 0.8 | 0.8 | 0.8 | 0.9 | 1.1 | 1.1 | 1.2 | 1.2 | 3.4 | 4.4 | 5.6 |
|  | after | 0.2 | 0.5 | 0.9 | 0.7 | 0.8 | 1.0 | 1.2 | 1.2 | 1.1 | 1.2 | 1.2 | 1.2 | 1.3 |
| weeding's reads | before | 0.5 | 1.4 | 2.5 | 4.7 | 9.0 | 10 | 5.3 | 1.6 | 2.1 | 4.2 | 5.4 | 3.4 | 0.5 |
|  | after | 0.5 | 1.3 | 2.4 | 4.8 | 9.6 | 11 | 5.3 | 1.6 | 2.4 | 4.5 | 8.7 | 9.8 | 8.5 |
| GiB free at its end | after | 71.4 | 70.7 | 69.4 | 68.0 | 66.3 | 64.3 | 63.3 | 63.1 | 63.5 | 63.0 | 61.6 | 60.0 | 58.4 |

Over the whole run, a write's p50 / p99 / p99.9 went from 5.4 / 52.0 / 98.3 to 5.2 / 11.6 / 19.3 ms. **Neither run held the aim of 10 ms:** 27 of 78 windows held before, and 17 after.

Free room was not sampled in the first run. What gave the cause away was that the pace had no limit on all nine nodes at its end, which only a disk that counts as full brings about, and yet no write was refused.
The second run fell under the quarter, 63.0 GiB, at least six times between seconds 455 and 606, and nothing followed.

| wrong guess | what ruled it out |
| --- | --- |
| Merges were paced otherwise than in version 5. | The rise stayed with that version's ceiling, its lateness of 20 ms, and Pebble's yielding as it was there. |
| Merges had been put off. | It stayed when they were not. |
| The caches filled, so tiny collections were saved whole. | It stayed when that was limited to tables that are often fetched. Checkpoints wrote 3.6 to 4.0 MiB a second throughout both runs, and the runs were read at most 600 times a second. |
| Tables were merged whole a second time. | That begins only in minute 13. |
| Weeding | It wrote at most 0.4 MiB a second. |

### What is left

- Weeding passes up to 11 MiB of rows a second on each node, which in minutes 5 and 6 is most of what the stores read, and rewrites next to nothing. We did not count what it cuts out.
- A disk that has a 64th of its size in Pebble for another reason, such as many `ONCE` ids, can still hurry over and over at the mark.
- D5's cut on volumes of 2 GiB was not run again. Its backlogs are many times the 32 MiB that it now takes.
- The 13-minute run that judged the putting off of merges had this fault too, and its last minutes look the same. Its free room was not sampled.
- The second whole merge had only begun when the runs ended, so its cost is not measured.
