# Checkpoints that stay out of a write's tail

**Problem.** With [the log store](log-store.md), a second's write p99 at 400,000 ops/s was mostly 10 to 14 ms, but 15 to 27 every five seconds or so. At 800,000 it swung between 22 and 128.
The bad seconds were the same ones in each run, although the interval between checkpoints is random.

**Causes, found by reading.**

| cause | change |
| --- | --- |
| Under heavy load a checkpoint starts at 16 MiB, before its time. All nine copies of all shards reach that size together. | The size is drawn too, from 8 to 24 MiB. |
| Each changed row of over 1 KiB was copied in the event that began the checkpoint. | Past 256 KiB of those, rows of up to 16 KiB are written as they change. Larger ones still wait, for the reason in [C2](C2-small-writes-large-values.md). |
| Sorting and writing took a processor and the disk in one piece. | They rest for 1 ms after each 0.25 ms. That ends after a second, or a quarter of the time since the last checkpoint, or once anything but a checkpoint waits behind. |
| A hot row was in the batch once for each change, and the sort compared. | A row of the same size is overwritten in place, and the sort is by radix. `BenchmarkSettle` took 74 to 86 ms against 87 to 91, on a crowded machine. |

An overwritten row still counts as unsaved. The prototype did not count it, but the budget for applying entries goes by that figure, and a flood on one key would have escaped it.

[Pacing checkpoints](write-tail.md) had shown nothing before. That was tried while they all still came at once.
