# Repairs at 1.5 TB a node

**Problem.** By reading and arithmetic, for 30 shards of 50 GB on each node, and 152 bytes of log a write:

- A log kept 128 MiB for a member that was away, which is under nine minutes at 2 million requests a second. A longer absence copied the whole machine.
- All 30 shards were copied at once, each beside its old rows, each with a floor of its own under its pace. None was whole until the end, and a restart lost everything.
- Only a snapshot's source kept more log. If that was not the leader, the receiver finished, found the leader's log gone, and began again.
- A move took one shard at a time, and every copy had one page in flight. Between regions that is 1 MiB a round trip.

## An hour's absence

| option | verdict |
| --- | --- |
| Let the log grow | An hour is 1.8 million entries in each log, at 104 bytes of memory each in `raftlog` and the log store's index: 3.7 GB for 20 logs. A start reads every segment, and moving garbage walks the whole index. Reasoned, not built. |
| Send the rows that changed | It needs a record of which did, in both state machines. |
| **Pack what the log would drop into 1 MiB rows of the state store** | 16 bytes of memory a row, and nothing at a start. |

The archive is only a cache. A restart discards it, and the price is then the snapshot that there would have been anyway. So it needs no format, and no rule of recovery knows of it.
Only the fetch of a new ID reads it, and not Raft. That is enough, since a member that is away for 15 s loses its vote, and any restart takes a new ID.
It is kept while it is under half of the shard, by the weighing that strong logs already had, and while all of a node's are under a twentieth of its disk.

A newcomer used to fetch everything and then apply it, with all of it in memory meanwhile. It now applies as it goes once it holds 16 MiB.
Raft is not running then, so the member works out changes of voters itself, with the function that recovery uses.

**A wrong guess.** We first ended an archive when every member had all that the last checkpoint covers. An idle log never learns that of its last entry,
so five seeds in 300 kept a row for ever. It now ends when no member lacks half of what the log may hold.

To call a machine dead costs a copy of all that it has. So unless `dead_after` is set, it is waited for as long as that copy would take at 64 MiB/s, from 10 to 90 minutes.

## Turns

A plain queue would put a strong log of a few kilobytes behind 50 GB, and slow every small cluster's recovery. To freeze every source and let most wait would pin their logs and rows.
So each download starts at once, and at 4 MiB it either gets one of six turns or is given up. We first counted eight pages, but a page ends with a whole row, and a backlog's rows can be far larger.

A member that waits is silent, as one that copies is. To wait whenever there is a leader would have been a livelock: a leader that needs the member steps down, is elected again, and
offers the snapshot again. So it waits only while the others' answers show a majority without it.

## Resuming

A receiver that restarts goes on from a bookmark in its last write. A source that restarts has lost its view, and rows of two moments cannot be mixed, since applying an entry twice
is not harmless. Comparing digests of pages would save nothing: ids are scattered, so within minutes every page has changed. With turns, such a break costs at most six shards.
Only immutable files can do better.

**A mistake.** The bookmark was first in the same batch as its rows. Every file of rows then reached to the generation's end and overlapped the last, and Pebble merged them all.
A refill that left 1,158 MiB on the disk before now left 2,535, and took 12 s in place of 4. It is now a write of its own. For the same reason a download writes nothing until it has its turn.

## Files

Between two stores of sorted runs, the files go as rows with special names, so pages, windows, turns and the pace did not change. A receiver hands them to its store in ordinary
batches, which keeps them in order with the deletion of a snapshot that is given up. A blocking interface beside the store was rejected, since such a deletion could then have overtaken the last file.
A whole file is kept as a table of its own, and so survives a crash, is counted, and goes with its span, all by code that was there.

The source checks a file's blocks before it completes it, which reads each twice. If the receiver checked, a bad block would fail every snapshot until the source's scrub came to it.

We first dropped the files when the receiver took a new ID. But a source's restart leaves a group of three that is being refilled with one voter, and the recovery gives the receiver a new ID.
On real processes, with 165 MiB and the source killed half way, 261 MiB were copied in all; with the files kept, 189. With the receiver killed half way, its next process copied 86 MiB as files, or 89 as rows.
The simulator's store has no files, so only the store's tests and real processes reach it.

## The window

The receiver cannot name a later page, since only the source knows where each ends. So a request says how many may follow it unasked. Pages share a connection with heartbeats, so the
window grows by one page at a time, halves when the round trip lengthens, and closes at a repeat. A source sends at most 16 MiB ahead, for all its copies together.

## What it measured

Nine nodes on a quiet 32-core EPYC machine with one disk, 920 MiB of the shop's rows on each, and four turns. The two settings took turns, three times each. No answer was wrong, and no request failed.

| | MiB/s with no load | beside 30,000 requests a second | worst weak p99 in the first second, ms | in later seconds |
| --- | --- | --- | --- | --- |
| off | 325, 338, 339 | 239, 315, 314 | 123, 30, 40 | 12 to 41 |
| on | 115, 193, 159 | 191, 185, 141 | 24, 22, 42 | 12 to 21 |

**So at this size the switch makes a refill slower, and misses the aim of 200 MiB/s.** Before each refill the p99 was 10 to 20 ms, so no run held, and we cannot say what a load that holds would leave.
One download goes at about 65 MiB/s, and six shards in four turns are two waves, which explains the runs near 190. We raised the turns to six for that reason, and have not measured it.
The slower runs are probably the pace, which gives way to a noisy disk even with no client. Its floor is now for the node, and was for each of six logs. We had guessed that the window would
make one download faster, but within a region it seems to be bound by its one reader.

A move to an empty node went at 108 MiB/s beside that load, with a p99 of 130 ms in one second, and at 86 beside 60,000 requests. Both are single runs, of 4 KiB values.
A node that had missed 100,000 writes of 4 KiB in two shards was ready in 7.7 s, with no snapshot. No absence of an hour was tried, and no shard of over 1 GB.
The window between regions has been timed only in tests, where 300 pages take under 75 round trips.

On a crowded machine, with 380 MiB of 4 KiB values in sorted runs, files came at 111 and 96 MiB/s, and rows at 96 and 170. That is too short and too noisy to rank them, and their CPU was not compared.

## Making it no slower, and turning it on

We changed two things together, so there is no figure for either alone.

- **A source read each file twice,** and sent nothing during the second pass. A part is now whole blocks, checked in the read that sends them.
- **The pace** was the larger fault. A third of the trips are late from the download's own writes, and on a shared disk most are, so it sat on its floor with no client
  at all. To raise the floor to the old 6 × 64 MiB/s would have left a slow disk no relief. So a delay counts only while the source's log grows, and a refill tolerates more
  of it the slower it goes: one rule, which settles at 256 MiB/s for 8 ms.

These are seconds until an emptied node with 650 MiB was ready, in alternating runs on a 32-core EPYC machine whose host was crowded: its processors waited about as long as they ran.

| | with no load | beside 30,000 requests a second |
| --- | --- | --- |
| rows, one page at a time | 4.2, 2.2, 3.8 | 4.8, 10.6, 9.2 |
| files, six turns | 3.2, 1.7, 2.9 | 7.4, 3.8, and a run whose generator started too late |

On a quiet host, with 1 GiB of 4 KiB listings on each of nine nodes, in MiB/s from the node's start:

| | with no load | beside 30,000 a second | requests that failed | worst weak p99 at the other nodes, ms: first second; later |
| --- | --- | --- | --- | --- |
| rows | 345, 379, 376 | 367, 376, 378 | 171, 468, 0 | 56 to 74; 15 |
| files | 532, 530, 517 | 369, 396, 351 | 0, 0, 0 | 11; 15 |

So under load the speed is level, and the burst at the start is gone. The limit of 10 ms held at the other nodes in one of the three runs, and at the refilled node in none.

**The window,** on real processes with round trips of 200 ms: a region copied a table of 143 MiB in 3.9 s with it, and in 30 s without (one run each).

**Files carry garbage.** A tester found deleted values on a replaced node after `erase_within`, with no warning: the runs had them, and the node dated its own garbage from its first start.
A round after every copy would not have said when it was due. So the last row of a copy has the age of the source's garbage, and the receiver takes that on.

Many scripts of the simulator use pages of a few hundred bytes to make a copy last, which a window undoes. They run with `WindowBytes` at zero, as a node whose allowance is spent does. Random seeds have windows.

## The sweep of a whole table

After two regions have lost writes, each publishes whatever the agreed table has and it lacks. The core read every strong key for that, from both tables. The checkpoints are now compared
in the background, and the core sees only the keys that differ. A request already waited only for its own key. `SCAN` and backups still wait for the whole sweep.

## A stall at the end of each move

Moving 808 MiB to an empty node beside 30,000 requests a second took 8.3 s, about three of them the planner's steps. But 5,796 requests failed in its last two seconds.
We guessed at the cold cache of the new leader, and then at the removal of the leavers' files. The logs showed a leaver silent for 200 ms, from the moment that it took the map
without its shard, and losing its other leads. It opened its leftover from the disk, which read the whole log in the core. And a leaver is the snapshot's source, so its log was at its longest.

It now describes the leftover from the member that it has just closed, and opens it only if a founding asks for it. In three runs on a crowded machine before that, the two that moved
500 MiB had a second with a p99 of 166 to 295 ms. One run afterwards had none over 30.

A move also ran at its floor on a disk that was late anyway. That is right for one that nothing waits for, but the rebuilding of a dead machine's replicas is a move too. It now has a refill's pace.

## An archive that stayed

Seed 1002 with `--moves --bank` ended with one archived row on a disk, 45 s after every key had been deleted. An archive is reviewed only at a checkpoint, and an idle log makes none.
The last entry had been large, and no later one told the members that all had it. An idle log now drops an archive that adds nothing to it.
One that does hold more still stays until the next entry, even if the laggard has caught up meanwhile. That is bounded by the node's share for archives, and a round of erasure removes it.

## A move's pace

The 97 MiB/s of a move had counted the planner's steps, which take 2 to 3 s whatever the size. `test/large` now also times the copying alone. We then tried to let a move
tolerate more delay as it slows, as a refill does: 2 ms at 400 MiB/s, rising to 8 ms at 100. Twelve nodes shared the disk of a 32-core EPYC machine, and
about 1,250 MiB moved beside 30,000 requests a second. Each is one run, on the same cluster, and the second followed the first.

| | MiB/s of the copying | with the steps | a second's worst weak p99 at the other nodes, ms: before; during |
| --- | --- | --- | --- |
| 2 ms at any pace | 173 | 130 | 10 to 12; 12 to 28 |
| more when slower | 213 | 174 | 19 to 30; 15 to 27 |

The second run began with a worse tail, so it cannot show what the speed costs. A move that tolerates 8 ms would take most of a write's limit of 10, and nothing waits for a move.
So the pace stays as it was, and the aim of 200 MiB/s is narrowly missed on a disk that twelve nodes share. [The patch](move-pace.patch) is kept.
