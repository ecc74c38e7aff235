# What clients cost: reads, many connections and the Go client

## The problem

Reads were a quarter of all CPU at 800,000 requests a second. One user could have under 7,000 connections to a node,
where a fleet needs 10,000. And the Go client spent 17 µs of its own on a call, as much as all nine servers.

Unless it says otherwise, a figure is from a quiet 32-core machine that also ran the load.
On a crowded one the same binary took 5.7 to 8.6 µs a
read from one run to the next, which showed nothing.

## The read path

Three changes were made: a pipeline's next 16 keys are prefetched together, a small command is parsed where it lies in
the buffer, and a MAC is not computed again for the token that came just before.

Four builds then ran at the same time on the crowded machine, so that they shared its noise. These are a node's µs for a
read, in six runs with pipelines of 64, one token and 100,000 uniform keys:

| all three | without the prefetch | without the parser's change | without the MAC's |
| --- | --- | --- | --- |
| 5.3 (4.3 to 7.2) | 5.4 (4.5 to 6.7) | 5.2 (3.9 to 6.7) | 5.7 (4.7 to 7.4) |

Only the MAC's was ahead in five runs of six, and one token is its best case. The parser's stays since it saves 4 KiB a
connection. The prefetch (78d7848, "Prefetch the keys of a pipeline") showed no gain, and was removed.

With all three, and with lanes and the segment log too, the comparison's load got
1,589,000 answers a second at most, where 455f81d got 1,361,000. That is one run of 4 s at each rate:

| offered | failed: before; after | read p99, ms | requests per server CPU-second |
| --- | --- | --- | --- |
| 400,000 | 0; 0 | 8.9; 9.9 | 26,100; 29,500 |
| 1,200,000 | 4,020; 0 | 70; 31 | 58,700; 64,600 |
| 1,600,000 | 12%; 0.9% | 79; 59 | 69,400; 80,500 |
| 2,000,000 | 31%; 18% | 97; 63 | 73,400; 81,600 |

At 1,200,000, looking ahead was 5.0% of a node's profile, and all lookups in the cache 5.7%.
Several reactors were not measured against one: each of nine nodes on 32 cores has only one.

The prefetch parsed commands twice. To parse them once and put off their reads would save that, but a reply that then
found no room would have to be made again in the core. A hint cannot change any answer.

Not built: copying a value once. It is copied out of the cache, into the reply, and into the write buffer. But all of a
node's `memmove`, that of its writes too, was 6.7% of a profile at 1,200,000 a second, and the first copy is needed to
let go of the cache's lock. Nor is there a table of tokens that have been checked: a miss in the processor's cache costs
about as much as the MAC.

## 10,000 connections with TLS

`test/peers --systems tidemark-crowd` has one request at a time on each. With 20,000 files it made 10,000 to one node
and 1,225 to each other, so that node had half of the load.

- The limit is now 16,384, and clients get three quarters of the spare descriptors, not three fifths.
- Go's memory limit counts stacks, but the node's headroom was reckoned from the live heap alone. With stacks added, the
  p99 of reads at 100,000 a second fell from 43 to 7.6 ms, and of writes from 61 to 20, in one run each.
- Offered 266,000, that run answered 168,000 with the change and 218,000 without. The machine was overloaded in both.

The node spent 70 µs on a request, 40% of it in system calls, and the rest spread thinly over each connection's cold
memory. The driver spent 51 to 79. So 32 cores cannot carry both ends of 266,000 a second.

## The Go client

A call's timer, channel and first attempt come from a pool, and it makes a context only if its first wait does not end
it. A socket's deadline is no longer moved for each reply. The writer yields once before it writes, so that callers who
are ready share the system call.

That about halves a call's CPU. These are µs in a closed loop with a tenth writes and three threads, in three alternating
runs on the crowded machine, where the old client took three times its 17:

| callers | before | after |
| --- | --- | --- |
| 256 | 54, 51, 55 | 26, 26, 25 |
| 2,048 | 42, 48, 46 | 20, 22, 14 |

So the aim of 5 is probably missed. Of what is left, system calls are 24%, and the scheduler, `select` and channels 25%.
Allocation is 5%. A call that blocks must park and wake its goroutine.

The driver's figure for `tidemark-client` is no measure of this: with 32 threads and one channel of requests it gave 86,
49 and 30 µs before, and 76, 48 and 24 after, at 50,000, 200,000 and 500,000 offered.

## The comparison

`test/peers` keeps etcd built in from its Go module, at 3.7.4. Debian has 3.4.23 and conda-forge 3.4.16, which would be
unfair to it.
