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
