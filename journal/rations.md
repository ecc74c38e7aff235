# Rationing costly requests

**Problem.** A request of 40 bytes can cost the core 40 ms, and nothing but memory limited how many a turn would run.
[A limit on elements](long-events.md) bounds one event, not a hundred thousand of them.

| option | |
| --- | --- |
| limit each connection | reasoned: many connections defeat it, and so does forwarding |
| read large keys from a snapshot, outside the core | reasoned: it would also shorten the single event, but does nothing for writes or strong requests |
| repay estimated costs as time passes | reasoned: on a slow machine, or with other nodes' writes to apply, the estimates are low and the core still fills |
| **repay them at each tick that runs** | chosen. A busy core misses ticks, and so admits less |

A replica estimates a request from its key's head (`evaluate/cost.go`). Under 25 µs it is free. Otherwise it belongs to one of three rations, by size, and
starts only if that one is not in debt. Reads are then charged for what they returned, so a narrow range of a long thread stays cheap. Each 5 ms tick repays 1.25 ms.
The ordinary path gains some arithmetic, and a `SET` or `DEL` one lookup on the replica that takes it.

Measured once each, on nine nodes held to four busy cores. For 10 s, 100 connections (30 for `HSET`, 12 for `DEL`) flood one node, where another client
repeats a small `SET` and `GET`. The first column had its data on disk and the second in memory, so compare the errors and the seconds, not the milliseconds.

| flood | the other client, before | after: no errors, and the median and worst pair |
| --- | --- | --- |
| none | not run | 5 and 19 ms |
| `HGETALL` of 6 MiB, never read | 262 errors | 5 and 191 ms |
| `HGETALL` of 60,000 fields | one pair took 21 s | 5 and 243 ms |
| the same, strong | 144 errors | 10 and 464 ms |
| `XRANGE` of 60,000 entries | 319 errors | 4 and 297 ms |
| `HMGET` of 5,000 fields | 121 errors | 4 and 260 ms |
| `GET` of 1 MiB | worst 2.2 s | 5 and 175 ms |
| `HGETALL` of 1,000 fields | median 4.5 s | 363 and 431 ms |
| `HSET` of 20,000 fields, and `DEL` | 31 errors | 32 and 638 ms |
| `DEL` of twelve carts of 60,000 | 1 error, worst 2.8 s | 38 and 258 ms |
| `SET` of 1 MiB | 5 errors, median 1.8 s | 168 and 414 ms |

That column is from just before the last two mends below. At 14c348b the machine was busier, with a median of 19 ms under no flood. The worst pairs were then
0.2 to 0.8 s with no errors, but for the flood of `HSET`: 1.7 s, and four `OVERLOADED`.

**What rations alone missed** (measured).

- Large writes that waited took all the node's places for requests. Now 32 MiB of them may wait.
- Refusing is work too: 100,000 refusals that each unpacked 1,000 fields stalled the node. They now read only the head, and a turn leaves the rest of long batches for the next.
- Reads from the cache never reach the core, and held up the clients' reactor instead. A connection now gives way after half a millisecond.

**Left open.** One wide write still holds up each replica for hundreds of milliseconds, which can cost an election. Each node rations only what it admits,
so wide writes sent to all nine at once can fill their cores, until missed ticks slow them. An honest request waited behind a flood of its own size, until [C10a](bugs/C10a-floods-are-not-shared-by-user.md) gave each user an account.
