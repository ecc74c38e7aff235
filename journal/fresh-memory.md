# Memory that is slow to touch

**Problem.** An independent check that had passed began to report replies a second late, and then 18 lost writes. The machine seemed four
times slower, with an old binary too, so we blamed the machine and could not prove the loss harmless.

It was partly us. The virtual machine that we measured on hands freed memory back to its host, and getting it again is slow:

| first touch of a gigabyte | total | longest stall |
| --- | --- | --- |
| small pages, one process | 1 s | 2 ms |
| huge pages, one process | 18 s | 63 ms |
| huge pages, eight processes | 25 s | 296 ms |

We had asked for huge pages under the whole heap, to spare the TLB. Every node then stalled again and again in its first seconds, and
writes had not left their region when the check destroyed all its disks. With only that one line removed, the same check lost nothing.
The page cache pays the same price: in one profile `write` to a table took 28% of a node's CPU.

| option | |
| --- | --- |
| No huge pages (measured) | Sound, but a random read of memory took 920 ns against 490. |
| **Huge pages for the cache alone, touched by a background goroutine up to 64 MiB ahead of need** | The first 8 MiB are small pages, so a small cluster pays nothing. |
| **Tables written, and read for compaction, past the page cache** | Their 28% fell to 3%. A cache miss now always reaches the disk. |

**The lesson:** "the machine is slow" was true, and was still a bug report.
