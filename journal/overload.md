# Refusing work at the door

**Problem.** At twice what a cluster could take, most failures were `UNKNOWN`, `NOQUORUM` or silence, and few `OVERLOADED`. Each log refused
writes once its own took a third of their timeout, but by then leaders were changing, so nothing was applied and nothing was measured.

A node now refuses all that it cannot answer at once while it has more than 256 requests in progress *and* its local writes are taking
over 250 ms. Either alone is normal: a flash sale is a crowd, and a slow disk is slow. Measured once each, on nine nodes held to six cores:

| offered 120,000 ops/s for 12 s | answered each second | `OVERLOADED` | `UNKNOWN` | `NOQUORUM` | no reply in 3 s |
| --- | --- | --- | --- | --- | --- |
| each log for itself | 69,000 | 294 | 3,524 | 3,493 | 6,482 |
| the node as a whole too | 115,000 | 51,321 | 1,244 | 235 | 0 |

Since then the slowness must also have lasted half a second, because the writes that one hiccup held up had a node refuse those that followed.
The table has not been measured again.

**Rejected, by reasoning.** Refusing reads that are in the cache: the refusal costs as much as the answer. Judging by how late timers
run: one pause would then refuse the burst that follows it.

**What is left.** Starved nodes still call themselves unwell and pass leadership round, dozens of times in such a run.
