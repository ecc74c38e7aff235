# A large command goes in pieces

**Problem.** In an independent check's flood of reads of a 15 MiB cart, a bystander's strong write ended `UNKNOWN` in five runs of five, amid some 50 changes of leader.

**Wrong guess.** We blamed the disk that the nodes share, since the handovers said so. But the logs also had strong leaders *silent* for 400 ms, in a region that the flood never touched.
The flood's first strong read must merge the cart into the agreed state. With no flood at all, one such read held up the leader's other writes for 680 to 830 ms:
it copied the entry twice for each of eight followers, into memory that is [slow to touch](fresh-memory.md).

| option | result |
| --- | --- |
| Only one call at a time carries a large key (measured, kept) | 27 copies of the cart crossed the simulated network, and now fewer than 18. The check still failed three runs of three |
| The core does not wait for its log's output (kept) | Part of the same three runs, so no cure. It was a way to stall all the same |
| Send large entries without copying (reasoned) | Spares the leader, but on a real link the heartbeats still wait behind 15 MiB |
| Merge a large key a part at a time (reasoned) | Another strong read would see half of one `HSET` |
| Pieces, staged in the machine's state (reasoned) | Each machine needs rows for them, and a way to collect the abandoned |
| **Pieces in the log, put together by the log itself** (measured) | The worst write at any node took 230 to 340 ms, on a machine where it takes 90 to 130 anyway. The check passed |

**A second wrong guess.** At first no checkpoint could fall between pieces, so that they needed no state on disk. But a snapshot is a checkpoint. If one follower died
among the pieces and the other needed a snapshot, nothing could commit the rest. No seed found that; a rereading did. A checkpoint now saves the pieces so far.

**The price.** The log's later commands wait behind the pieces, to keep their order. Sixteen chunks go at a time, so 15 MiB takes at least four round trips.
Applying the command is still one event, and the flood still causes elections in the flooded node's region.
