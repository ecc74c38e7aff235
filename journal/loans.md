# One fetch for each region, in place of three

## The problem

With data 20 times the caches, every replica read the old row of every key that was written: nine cold reads for a write.
A trial build counted fetches by their caller. It had nine nodes with 125 MB each and `cache_mib = 6`, on three crowded cores. Each column is one run.

| fetches a second, all nodes together | `shop` at 4,000 a second | with loans | mostly writes, at 2,500 | with loans |
| --- | ---: | ---: | ---: | ---: |
| for a client's read | 1,832 | 1,825 | 214 | 201 |
| for a write, at the node that took it | 179 | 175 | 639 | 623 |
| for the same write, at its region's other two | 376 | 11 | 1,295 | 25 |
| for the same write, in the other regions | 1,295 | 424 | 3,803 | 1,261 |
| for the strong log's followers, and for publications | 192 | 5 | 0 | 0 |
| strong requests' own, sweeps and collection | 143 | 173 | 112 | 124 |
| **all** | **4,017** | **2,613** | **6,062** | **2,235** |
| entries that waited for the disk | 17 | 2 | 45 | 8 |

The second mix was `all=0,view=1,edit=1,cart-change=1,cart=1,message=0.4,thread=0.6`. In `shop`, one in eight of a write's fetches found that its key did not exist.

## What reads the old row

The plan was to merge a write without its old row. This is all that a merge takes from that row today.

| what | why it needs the row | if the merge were put off |
| --- | --- | --- |
| A local write's reply and cells | `INCR` goes on from the region's own tally, and even a plain `SET` resets the tallies that it finds, ends a lifetime, and removes a collection. | Impossible at the origin's three replicas: each builds the stream's record for itself. |
| The write's vector | It includes the key's, or the table's `Collected` for a missing key. | The same. A stored delta would also have to keep `Collected` as it was. |
| Counted work | An entry stops at a number of bytes, which includes the old value's size and any scan that a lease causes. | It needs a new rule, and then nothing bounds a small write to a large key. |
| The count of keys | It goes by whether the key existed. | `DBSIZE` would be unknown until the last delta had been merged, so always. |
| The index of deadlines, and of keys to reclaim | The old row names the entry to remove, and a write can cancel a deadline. | A keeper would act on a stale index, at times that differ between replicas. |
| The queue of tombstones | It is replicated, and takes the merged cell if that is a tombstone. | Only writes that cannot leave one could be put off. |
| A collection's head | Its counts, sizes and digest need each old element. Limits, strong offers and sweeps go by those, and a sorted set's score rows by the old score. | Every reader of a head would first merge all pending elements. |
| A Redis stream's trails | They depend on the order in which entries came. | Deltas could not be merged with each other. |
| The list of heavy keys | It goes by the old size. | It would only be too long. |
| The change log and watches | They hear only of a merge that changed something. | They would hear of more. |
| Pins | They copy the old value. | A pinned key would be fetched. |
| Spans | A key is folded before it is changed. | Not during a fold. |
| Snapshots, copies, backups, `SCAN`, erasure, repairs and the comparison of replicas | They read stored rows, outside the core. | Each needs a merging reader, and replicas' rows would no longer be alike. |

Ties and bundles read the agreed state, and `ONCE` ids are in a ledger of their own.

## The options

| option | cold reads for a write | why not |
| --- | --- | --- |
| Deltas in the sorted runs, merged by readers and by merges of runs | 3, at the origin | The table above. A read of such a key also searches two runs or more, so it pays for a read that was saved. |
| The same for plain values only | 3 for a `SET`, and 9 for the rest | A write that looks plain says nothing of the row that it meets, and most of `shop`'s writes are not `SET`s. |
| Put the fetch off until the next checkpoint | 9 | The log does not wait, but nothing is saved. |
| The origin sends its old row with the write | 1 | Regions' rows differ, rightly: each collects tombstones in its own time, and has its own `Collected`. A replica that had the key cached would end unlike one that had not. |
| Keep a few bits for every key in memory | 3 for a `SET` | A filter may err only towards a fetch. An exact list takes eight bytes a key, which is half of such a cache. |
| **One member of each log reads the row, and lends it** | **3, one in each region** | Chosen. |

Only the last was built. The others were given up on reading the code, so their figures are counted on paper.
Deltas could never have saved the origin's three reads, and so would have reached the same three as loans do, with a new stored format.
A loan changes no stored row and no rule of a merge, works for every type and for the strong log, and leaves the key cached for its next reader.

## The design

A log's members have the same rows at the same index. A cache keeps each changed key until a checkpoint is durable, so a key with no such change has been the same since that checkpoint.
The lender says from which index to which its rows have stood. The borrower takes them if that stretch meets its own, and if the lender is a voter in the same term, with the same table.

- **A local write.** The node that takes it has fetched its key, to price it. It lends that to the leader with its proposal, and the leader lends it to the followers with the entry.
- **A write from another region.** With the entry that brings the batch, the leader lends the keys that it has, and promises those that it is fetching. Followers do not fetch those.
  The rows go with its next entry, or with the news of its own sync. That is nearly always before the frontier lets the write be revealed.
- **Nobody waits for a loan.** A key that has not come when its write is due is fetched then, as before. So there is no timer, and a slow or dead leader costs only the head start.
- **A loan takes no frame of its own,** since a frame costs about as much as a fetch.
- A key that has changed since the lender's checkpoint is not lent. So a hot key is lent at most about once in each interval, and a table that is all in memory lends nothing.
- A key of over 12,000 bytes is not lent, nor in a strong log one of over 256. Of a Redis stream or a large collection only the head is.

At first a lender always stepped back by one index, in case it was in the middle of an entry. But a cache that is full of unsaved keys has a checkpoint after nearly every entry,
and a follower that had just made one refused the loans. In such a simulated run a region fetched 5,648 keys for 2,000 writes. With the exact index it fetched 2,944.

Asking for rows would waste nothing, but the answer comes a round trip later, when the leader has often applied the write and no longer has the old row.

## What it gained at full load

Nine nodes ran on a quiet 32-core machine, with 150,000 items and as many users, and `cache_mib = 16`. The two builds alternated, three times each, for 9 s of each mix.
**The rates were a mistake:** the nodes share one disk there, which gave out with only 11 cores busy. So these show an overloaded disk, and not the saving of CPU. No answer was wrong.

| | without loans | with loans |
| --- | --- | --- |
| `shop` at 200,000: failed, % | 57, 66, 63 | 59, 55, 56 |
| requests for each CPU-second | 8,328, 6,335, 6,779 | 8,076, 8,761, 8,340 |
| then mostly writes at 80,000: failed, % | 77, 76, 82 | 81, 82, 72 |
| requests for each CPU-second | 1,083, 1,141, 923 | 967, 984, 1,302 |

So **once a disk is saturated by writes, loans gain nothing.** Only a third of the keys that were needed were borrowed in the second mix. Probably the leader's fetches then end after the writes are due,
and the backlog is too long to be foreseen, so that every member fetches for itself. We did not count by cause there.

[A patch](loans-late.patch) has a follower fetch late keys only four at a time, and drop a queued fetch when its loan comes. With 30 ms added to each read, on three crowded cores, it cut those fetches
from 365 a second to 135. But all fetches were no fewer, and 2.5% of requests failed, against 0.4% without the patch and none without loans, in one run each. With 50 ms all three builds
stalled alike, since a log then waited only 40 ms for a silent disk. The patch needs a trial on machines whose disks are really full, and was left out.

**Loans need a log that is patient with its disk.** A follower that borrows has few fetches under way, so a slow disk looks silent sooner, and the log gives up and reads its keys in the core.
With reads of 30 ms and a patience of 40 ms, three runs with loans failed 0.4%, none and 1.1% of their requests, and three without loans failed none. With a patience of one second,
three runs with loans failed none, and read no key in the core.

## How it is checked

In every simulated run, each key that is borrowed is compared with the borrower's own disk, byte for byte. A test of tables has three members with tiny caches apply one random log at their own paces,
with checkpoints, evictions, crashes, and late and repeated loans. Their rows, indexes, counts and counted work must end as those of a member that keeps everything in memory.
Six mutants, one for each of the main conditions, are caught. No test has a loan made in the middle of an entry go wrong, so the step back by one index in that case rests on reasoning.

## What else it found

`TestStrongDeletionsAreDroppedWithoutReadsInTheCore` began to fail. Before loans it passed on its own seed, but failed on three of nine others. The collector sent for more keys than a small cache
would keep, and never sent for one twice, so the core read them. It now looks only as far ahead as the cache has room, and may fetch again once a round has got somewhere.
On ten seeds the cores read at most 104 keys, against 408 before loans and 456 with them. The second remedy alone left 269 on the test's own seed.

## What is left

- A follower's late fetch starts only when the write is due, so its log then waits for a whole read.
- Each region still reads the row once.
- Where a write is revealed sooner than the leader's disk answers, the followers fetch it too.
- Nothing is lent for a backlog that is too long to be foreseen, or during a fold. So the slow parts of a heal gain nothing.
- If the node that takes a write has a hash's head cached but not its fields, all three members fetch those.
- If a bug had made two members' rows differ, a loan could carry the difference from one to the other, as a snapshot can.
