# Weeding dead rows out of the sorted runs

**Problem.** A deletion stayed in the runs until its whole table was merged, and that merge goes by bytes. The deletions of two million jobs took
under 1 MB beside a base of 98 MB, so they stayed, and each scan of the queue passed them all. [G1](bugs/G1-old-queue-stalled-its-shard.md) has the symptoms.

**Options.** Only the last was built. The others were reasoned about.

| option | verdict |
| --- | --- |
| Count deletions in each file's summary, as 100 bytes of waste each | It changes the format, and the bound is still a share of the table: 100 million rows in one of 50 GB. |
| Drop a deletion in a tier's merge if no older run can hold its row | Filters know keys and not members, and the base has the queue's key. It would take a search for each deletion. |
| Remember gaps in memory, as `vacancies` does for scores | It is lost at a restart, needs a copy in every kind of scan, and members with random names leave no long gap. |
| Cut only ranges without a live row out of the runs | It writes nothing, but a thousand live members with random names make a thousand holes. |
| **Cut a mostly dead range out of every run, and write its live rows again** | Chosen. The catalog could already bound a piece of a file, so the format stays, and the earlier release reads the result. |

**Finding the ranges.** A checkpoint's file cannot tell whether its deletions are dense: 5,000 of them in a row may be spread over the whole base. So
nothing is estimated. One deletion in 512 is drawn as it is written, and the store reads outwards from it, through all runs, for as long as that pays.
Among live rows it gives up after a block or two. A scan that passes many dead rows names a place too, which covers old folders, copied files and restarts.

**What it gained.** `go test ./internal/storage/disk/runs -run AQueueCosts -v -queue-jobs 10000000` passes ten million jobs through queues of 1,000, beside 8 MB of other keys.
It counts the rows that a scan must pass after each checkpoint and its merges.
The jobs were members in order, members at random, members of ten queues, or whole keys. The most was 10,500 to 12,001 rows, and 1.14 to 1.32 bytes were written for each that was added.

**What it costs.** `-bench WritesOfWeeding` keeps 200,000 rows of 100 bytes alive while two million pass. Each figure is one run, of bytes written for each that was added.

| traffic | without | with |
| --- | --- | --- |
| sessions with random names | 2.70 | 2.72 |
| 1 capped stream | 2.54 | 2.62 |
| 20 capped streams | 2.67 | 2.76 |
| 2,000 capped streams | 2.72 | 2.70 |

Traffic without deletions draws no place, and so does what it did. Each hole lengthens the table's row in the catalog, which every checkpoint writes.
So the least range that is weeded grows with the holes, which then grow only as the root of the garbage.

**What is left.** Dead rows that were there before this release, or whose places were lost in a restart, cost one slow scan before they go.
A full disk is not weeded, since a hole frees no room.
