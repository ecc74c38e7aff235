# Giving back the space of deleted data

**Problem.** Compactions wait for 24 sublevels, because [rewriting sooner hurt the tail of writes](write-latency.md). A node that
is idle or full never gets there. After 114 MiB of keys were deleted, every node still had 119 MiB of tables 150 s later. A region
on volumes of 768 MiB that filled with expiring keys went on refusing writes after all had expired, and refused `DEL` too.

## Knowing how much garbage there is

| option | why not |
| --- | --- |
| Add Pebble's estimate for point deletions to the one for spans | It prices a deletion at the size of an average row, and sees no overwrite. A `DEL`, a lapse and a smaller `SET` all begin as overwrites. |
| Have the core count the bytes that it replaces | Every store of rows would need to, a restart forgets the count, and the core cannot tell what a compaction has already dropped. |
| Rewrite everything on a timer | A large store with no garbage would pay for ever. |
| Keep a sample of keys in each table's properties | The tables that users have today have none. |
| **Pick bytes of the tables at random, and ask whether their rows are still the newest** | Chosen. |

The first four were reasoned about, and not built. The last knows nothing of types, so it covers every one, and the strong log's
copies, backlogs and ids as well. It keeps nothing, so a restart loses nothing. A survey takes 128 samples, at most every 10 s,
which gives the share to about four hundredths. What an open view still needs is not counted, since no compaction could free it.

## When to compact

To free a share *g* of the tables, a compaction writes the other 1 − *g* again.

| garbage | waits | most bytes written for each byte freed, in each level |
| --- | --- | --- |
| two thirds | not at all | 0.5 |
| a quarter | five minutes | 3 |
| a sixteenth, on a full disk | not at all, and is not paced | 15 |

Five minutes is longer than steady writes take to make 24 sublevels, at one checkpoint in ten seconds. So under steady load the
usual compaction comes first, unless a small set of keys is overwritten so fast that two thirds are garbage before then.
Under 16 MiB of garbage is left alone (4 on a full disk). The store is compacted in parts of 256 MiB, and clean parts are passed over.

**Cost under ordinary load.** `shop` ran for 205 s at 4,500 requests a second, on three nodes with 50,000 items and as many users, one run each.
The rule started no compaction. The nodes wrote 715, 777 and 775 MiB in all, against 734, 822 and 770 for 18d0064d. Higher rates and
stores of more than one part under load were not measured.

## What went wrong on the way

- Pebble's manual compaction rewrites a table of the lowest level only if one above overlaps it. What a backup's view had carried
  down there would have been found at every survey, and never freed. So the store first deletes the span's range keys, of which
  it has none. That overlaps every table in the span and changes no row.
- The first rest between surveys was a hundred times their length. On a node that was short of CPU that was 40 s. It is now twenty times.

## Deleting on a full disk

A weaker command that can only remove is now taken while the disks are full but not exhausted. That is the same half of the reserve
that other regions' writes and expiry marks may use, so no argument about the last of the room changes. A strong deletion stays refused,
since it first copies its key to nine disks. So does a chain of pipelined writes that has anything else in it.

## Results

On real processes, one run each:

| | 18d0064d | now |
| --- | --- | --- |
| 114 MiB deleted | 119 MiB left after 150 s | at most 3 MiB left |
| volumes of 768 MiB filled with keys that expire | refusing writes 120 s after the last deadline | taking writes before the last deadline, and at most 11 MiB of tables 57 s after it |
| the same volumes filled with keys that do not expire, and then `DEL` of each | `DEL` refused | taking writes 8 s after the last `DEL`, and at most 7 MiB of tables after 48 s |
| 268 MiB of every type deleted, trimmed, overwritten or expired, beside other heavy work | not run | up to 625 MiB on the way, and none after 110 s |

The tables grow before they shrink, since a compaction keeps its input until it ends.

**What stays.** A region that is exhausted by *other* regions' writes takes no more of them, and nothing is collected until it has them
all. If those do not fit, it needs a larger volume even though they have expired. See [C5h](bugs/C5h-too-full-to-free.md).
