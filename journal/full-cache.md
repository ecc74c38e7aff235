# What to evict

**Problem.** At 400,000 ops/s the p99 of writes went from 15 ms to 40 once the cache was full. [We had not known](reactor.md) whether misses or
compactions did it, and our model of the cache said that there were almost no misses.

We counted the real ones, by key and by whether the core waited: a cluster with a twentieth of the data and of the cache, at 60,000 ops/s for 400 s,
which stands for twenty minutes at the peak. The counting was scaffolding, and is not in the history. These are one node's, over the last 1.8 million requests:

| | the core waited | in the background |
| --- | ---: | ---: |
| Each use earns a credit, up to three, and each lap spends one (`cfe50da`) | 6,200 | 9,700 |
| **Uses close together count once, credit goes up to 32, a write earns a thread none, and tiny entries stay** | 200 | 340 |

The first is over a thousand waits a second at the peak, of about half a millisecond each. The victims were prices, stock counts and the strong
logs' copies of carts, none of which the model had. Evicting them freed a hundred bytes each, while payment holds, which are written three times in
a moment and never wanted again, had as much credit. The model is deleted.

Two thirds of what was left was the collector of tombstones, which now fetches in the background. The filters set a bit in each word of a cache line, not five
bits in one word, which took their wrong claims from 1,082 in 500,000 to 31 in the same memory.

| 13 minutes at 400,000 ops/s, one run each | write p99 by minute | MiB |
| --- | --- | ---: |
| before | 15, 12, 16, 17, 15, 22, 28, 33, 33, 37, 36, 35, 40 | 2,043 |
| `5fab679` | 17, 14, 16, 14, 14, 14, 14, 14, 15, 17, 14, 14, 15 | 1,879 |

**Only reasoned about.** Caching each thread on one replica of three would save more, but forward two reads in three. Making a miss cheaper means
fewer tables to search, and so more compaction on a disk that is already what writes wait for.

**The price.** When the working set moves, the old one keeps its place for more laps. Credit is spent faster in a very full arena to bound that; it was not measured.
