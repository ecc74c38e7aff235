# A consistent backup from shards that freeze at different moments

**Problem.** Shards checkpoint on their own, so their checkpoints together can hold a reply without its question.
With the later writes left out, the test under load finds such a hole in most of its chains. And no one region
is sure to have a strong write at the moment when another acknowledges it.

**Options for the cut**, reasoned about.

1. Stop writes, or stop revealing, until all shards have frozen. One slow disk then stalls a region.
2. Keep old versions of cells and read as of a vector. Every write would pay for a rare job.
3. Freeze, then bring each shard forward from its streams. They would have to be held back from trimming, which
   is the leader's decision and is in the log: a lease, a new command, and a failover to handle.
4. The same, but the replica that froze keeps the later writes itself, in memory.

**Choice: 4** (`regional/image.go`). The cut is fixed before any page is read, so the writes are kept for seconds
and not for the hours that a large copy takes. Nothing replicated changes, any follower can do it, and with no backup
running it costs a loop over an empty list. Writes that the checkpoint already has are not merged again, since their
tombstones may have been collected in between.

**Options for the strong writes.** Asking all three regions what they show is enough, since a strong write is published
at home before it is acknowledged. But then there is no backup while a region is down, which is when one is most wanted.
So each region first waits for its sweep of the strong log, a second or two. One region's sweep is not enough:
the journal forgets an outcome once the *other* two have it. Any two regions' are.

**A region that was rolled back** closes time over the writes that it lost, and so does a third that never had them, until
each has copied a table. Vectors then claim too much; a script shows it. Options, reasoned about: refusing while a region
is unconfirmed misses the third region, and refuses honest restarts. So marks and fences carry each stream's epoch and count
of strays, and the program compares them. The simulator requires that they converge.

**Restore** could have written table files directly, which would be faster, but would have to reach nine copies
outside their logs. Ordinary writes need one new operation and work for any number of shards. Replaying `XADD`
would not do, as it makes new ids.

**A late import.** One that timed out and was repeated elsewhere can still run, when a paused node wakes, after clients
have deleted its keys. Options, reasoned about: a `ONCE` id costs a second row for every key, and is forgotten; a
deadline does not survive forwarding; waiting for the silent node's word lets one dead machine stop a restore. So the
log decides. An import skips a tombstone from after the restore began, and is refused once any such has been collected.

**Measured** once, on a busy machine, with three nodes, data in memory-backed files and random values of 4 KiB:

| data | backup | its peak memory | restore | its peak memory |
| --- | --- | --- | --- | --- |
| 39 MiB | 0.5 s | 45 MiB | 1.1 s | 41 MiB |
| 392 MiB | 3.8 s | 52 MiB | 8.2 s | 44 MiB |

Not measured: data larger than a node's memory, and what a backup does to the latency of requests.

The tests were each seen to fail with one thing taken out: the later writes, the filter by the cut, the marks, the
wait for the sweep, the stamping above the cut, and the wait for the other regions.

## Keeping a session alive

A node drops a frozen copy after a minute of silence, so that a dead tool costs it nothing for long. The tool spoke only when it wanted a page.
So a sync of 65 s between a shard's keys and its reservations failed the backup three times over. A blocked pipe could do the same to `export` or `compare`.

Reading the reservations before the sync would have mended that one step, and a longer limit would only have moved the fault. Instead the tool
renews each session every ten seconds, beside its work. It sends a `LOOKUP` of no names, which nodes of 18d0064d take as a renewal too, once they have frozen the shard.
The price is that a tool which hangs on its own disk holds its copies until it is killed. A restore has no session that lapses: it asks for
a step's time limit just before it sends the step.

## Speed

Nine nodes held the shop's data, whose cells average 180 bytes. All are single runs.

| | 184 MiB, on the machine that we worked on | 0.7 to 1.1 GiB, on a quiet one of 32 cores |
| --- | --- | --- |
| backup, with a new connection for each page, and nothing read ahead | 94 MiB/s | 145 |
| with connections kept, and a page read ahead | 247 | 243 |
| with pages compressed side by side instead | | 244 |
| restore, with two imports in flight for each node | 19 | 26 |
| with eight, each to a node that holds its shard | 21 | 25, and the same with three lanes |

One core compresses 113 MB/s, and side by side one shard's pages went at 484. That gained nothing with six shards, so something else bounds them: probably the nodes' one reader for each, and the first second's waits.

**We guessed that a restore waited for its few imports, and were wrong.** A profile showed the home region's lane full, three quarters of it in applying the writes. Why three lanes gain nothing we did not find out.
The aim of four times the speed is missed. It needs tables that are built outside the core and installed on all nine replicas by one entry, which the streams and every recovery would have to know of.
The further imports in flight stay, since a large cluster would otherwise forward nearly every key. That gain is reasoned, not measured.

### A second try

Both ran on 616 MiB, with three lanes a node, alternately, on an EPYC whose host was crowded. The new one asks for pages of up to 4 MiB, and exempts imports from the throttles.

| MiB/s | backup | restore | what the nine nodes wrote during the restore |
| --- | --- | --- | --- |
| before | 97, 84, 80 | 18, 19, 15 | 531, 540, 461 |
| after | 159, 147, 91 | 25, 16, 17 | 727, 580, 569 |
| after, once, on a quiet host and in memory-backed files | 307 | 53, on 17 cores | |

**A backup** began each page of 1 MiB with a search of every run, whose reads start at one block and grow. With many shards the pages stay small, since the tool holds one of each.

**A restore is bound by the one disk,** which is why three lanes had gained nothing. Nine nodes write about 30 bytes for each: the log, the runs, and the streams that a checkpoint catches.
That disk sustains 320 to 700 MiB/s. A node had also shed about a thousand imports, each of which costs a page and a pause. We blamed the throttle without telling its refusals from the others,
and these runs show no gain from the exemption. With the disk out of the way, it is the 6 µs that each of nine nodes spends on a cell, in a flat profile.

So 200 MiB/s on this machine would take 6 GiB/s of disk and 64 cores by way of the logs. Even files that were written once would need 1.9 GiB/s. On machines of their own only the time for each cell counts, and that has not been measured.

| way to write each byte once | why it was not built |
| --- | --- |
| Each node builds its tables from the backup before the cluster is founded | Every rule of founding takes an empty log for an empty state. A node with a new disk would replay the log from its start, and lack the keys. |
| Stage files on all nine replicas, and install them by one entry in each region | No stream would have those keys. A region that is put back on older disks takes what it lacks from streams, and would serve without them. |

Each needs a new rule in recovery, where a mistake is a silent loss.

### A third try

A profile of a backup showed that a node spent a quarter of its time copying each finished page, and then stood idle while the page travelled. The tool synced each file only at its end.
Nine nodes with three lanes held 912 MiB of the shop's data on the disk of a quiet 32-core EPYC machine. The three builds took turns three times. Each started the cluster, and took two backups.

| seconds | 4 s after the start, while the nodes warm their caches | the next backup |
| --- | --- | --- |
| before | 3.41, 3.33, 2.96 | 2.45, 2.47, 2.31 |
| with fewer copies, and a sync every 16 MiB | 3.39, 2.94, 2.97 | 2.42, 2.20, 2.23 |
| and with the node making the next page meanwhile | 3.13, 2.81, 2.79 | 2.70, 1.93, 1.96 |

That is a gain of about a fifth in the median, with one run that was slower. **Most of the earlier miss was the crowded host,** since the old code reached 369 to 395 MiB/s here.

**The restore's profile had nothing to take.** No function has over 5% but copying, whose 16% is spread over a dozen callers. These are single runs with the same backup.

| the nodes' files | lanes | seconds | MiB/s | the nodes' CPU-seconds | MiB that each wrote |
| --- | --- | --- | --- | --- | --- |
| on the one disk | 3 | 48.9 | 19 | 392 | 3,750 to 4,030 |
| in memory | 2 | 19.5 | 47 | 363 | |
| in memory | 6 | 14.4 | 63 | 307 | |

The disk took 715 MiB/s throughout the first run, and the last used 22 of the 32 cores. So both are bound by the one machine that nine nodes share. We suspected that too few of
the backup's files were read at once to keep all lanes busy, but all six were. The aim of 200 MiB/s stays missed, and the restore is unchanged.
