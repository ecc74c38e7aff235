# Reading cold keys without a thread

**Problem.** A node on three cores, with twenty times as much data as cache, failed at 22,000 requests a second in four runs of four.
Each request brings about one fetch. Sixteen threads made them, through the kernel's cache, which at that size has almost nothing that is wanted.

**The limit,** by fio on this disk. A read of 4 KiB costs 22 µs of CPU through the kernel's cache, 15 past it on a thread, and 6 in batches.
The disk gave 50,000 reads a second. Sixteen readers cap a disk that takes 0.5 ms at 32,000, however many cores there are.

| option | cores at 22,000 requests a second, in a prototype | read p99, ms |
| --- | --- | --- |
| the kernel's cache, 16 threads | failed | over 250 |
| direct reads, 16 threads | 2.63 | 48 |
| **direct reads that hold no thread, 64 at once** | 2.33 to 2.52 | 17 to 28 |

**Choice.** The last, as `disk/direct`.

- It uses Linux's older asynchronous calls. They cost the same as `io_uring`, which most containers forbid. We found no well-kept Go library for
  them, and they are three system calls. Where the kernel refuses them, or one read, a thread does the read.
- There is no goroutine that submits. The first reader to queue yields once, and then submits for all who have joined it.
- A core gets 32 reads at once. Only as many goroutines start as are ever busy together.
- **Pebble goes past the kernel's cache only once it is eight times the size of its own.** A smaller store is mostly in the kernel's, where
  a read costs less than any direct one. So data that fits in memory is read exactly as it was.
- A scan that read block by block fell to 23 to 37 MB/s. Pebble says when it is about to read on, so the store then reads that far into one of 64 windows.
- The local cluster's slow disk now delays a direct read without holding a thread, as a real disk does.

**One search for a key and its elements.** A fetch used to get the head, and then open an iterator for the rest. It now uses one iterator, and stops at
the head's count of rows. That is right only if all the rows are of one moment: a head from before a checkpoint, with elements from after it, would stop short.
So a store that cannot promise this gives every row.

**Reads by the core.** With direct reads, each of these stops a lane for a whole trip to the disk. Three causes were mended.

| cause | remedy |
| --- | --- |
| The strong log dropped deletions without sending for their keys | It looks ahead, as for other commands |
| The collector sent for the agreed copy of a key, but not the region's | It sends for both |
| A fetch that a checkpoint overtook brought nothing | It goes again, twice at most |

In the simulator, collecting 600 strong deletions cost the cores 3,496 reads before, 339 with the first two remedies, and 58 with all three.

## What a node then serves

`test/large serve` ran one node on three cores of a shared 32-core virtual machine, with everything else on it paused. It had 1.5 million items (2.6 GB), 64 MiB for keys
and 64 for blocks. No answer was wrong. **Each line is a single run of 10 s,** after 6 to 8 s of warming, so the tails are weak evidence.

| store | requests a second | read p50 / p99, ms | write | failed | cores | fetches a second | reads by the core |
| --- | ---: | --- | --- | ---: | ---: | ---: | ---: |
| Pebble, straight after loading, at 15 sublevels | 11,000 | 1.6 / 5.8 | 2.7 / 8.7 | 0 | 2.14 | 10,600 | 0 |
| that, at 19 | 22,000 | 154 / 268 | 289 / 864 | 254 | 2.89 | 17,200 | 36 |
| Pebble, compacted | 22,000 | 3.9 / 13.3 | 5.9 / 17.4 | 0 | 2.60 | 21,800 | 0 |
| | 44,000 | 868 / 1,253 | 104 / 254 | 373 | 2.74 | 25,100 | 126 |
| sorted runs, just after their conversion | 22,000 | 2.4 / 7.3 | 3.9 / 11.7 | 0 | 2.07 | 20,900 | 0 |
| | 44,000 | 181 / 295 | 128 / 391 | 590 | 2.41 | 34,000 | 281 |
| sorted runs, with two lanes, at a later commit | 22,000 | 3.5 / 12.9 | 5.9 / 20.0 | 0 | 2.45 | 22,300 | 0 |
| | 44,000 | 457 / 2,179 | 88 / 1,958 | 9,696 | 2.48 | 31,500 | 765 |

So the aims, of 22,000 within the limits on 1.6 cores and of 44,000 with no failure, are **both missed.**

- With Pebble, searches take half of the CPU, about 60 µs each. The read itself is 6 µs of that. The rest is an iterator for each level and sublevel.
- With runs at 44,000, the node's one lane used 0.96 of a core, since three cores get only one. That explains a failure with cores to spare.
- We guessed that a second lane would then mend it. It did not: fetches stopped at about the same rate. Two suspects are left, and neither has been measured.
  The disk, which gives about 50,000 reads a second, also serves the other two nodes and all the logs. And once a node is behind, a table's 1,024 fetches
  fill up, after which the core reads keys itself.

**Not tried.** Reading each key at one replica would cut fetches by 8% in a model, and needs more than one node in a region, which this rig lacks.
Other regions' writes cause two fifths of the fetches. To skip those, deadlines, digests and the feed would have to do without the old row.
