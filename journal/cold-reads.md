# Cold reads outside the lanes

## The problem

On [the fleet](where-the-time-goes.md) one lane was full while two cores were idle, and a causal read spent 26 of its 32 ms in queues.
Routed clients all come to the lane whose shards the node leads. A read of a cold key went through that lane twice: to start the fetch, and to be answered.

We counted why reads reach a lane, on one node with 3 lanes, 360 MiB of data and 16 MiB for keys, at 5,000 requests a second (`test/large serve`, 20 s).

| of about 89,000 causal and eventual reads | before | after |
| --- | ---: | ---: |
| the key was cold | 41,400 | 41,400, none of them in a lane |
| any other cause: the token, a wide key, a checkpoint that overtook the read | not counted | 123 |

So nearly half of all reads used a lane, and all but a few for one reason.

## The design

`storage/table/load.go` has the argument for why it is right. These were the choices.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| When is the read judged? | After the disk has answered, by the same `TryRead` as a cached key. The rows only stand in for what the cache lacks. | To judge first and read afterwards needs a second argument for every check of a token, a lease or a deadline. |
| How does a reader know that a key has no unsaved change? | The arena says so, under the mutex that a search takes anyway. It also lists the large records, which live outside it. | Counters by hash beside the arena cannot be read at the same moment as it. |
| Who caches the key? | Its lane, later, in a batch. Nobody waits for that, and a lane that is far behind is given no more. | An arena with several writers would cost every write a lock. |
| How are large values kept from holding up small ones? | The store's index knows a block's size, so a load gives up on one of over 48 KiB before it reads. The lane's turns then apply. | The filter of heavy keys belongs to the lane. |
| What bounds it? | 512 reads at once. The rest go to the lanes, whose throttles refuse what the disk cannot serve. | Throttles of its own would be a second copy of that logic. |

A read that another node forwards must still enter and leave by a lane, which owns the frames. The holder loads its key in the same way, and so skips the throttle, the waiting list
and two more evaluations. Those took about 19 µs of a lane in the fleet's profile. The gain was not timed.

Replies keep their order, so a slow one holds up those behind it on its connection. It does not hold up their work: up to 1,024 prefixed requests of a connection run at once.
Bare commands do take turns, and their keys are [sent for ahead](beyond-memory.md#ids-large-collections-and-pipelines), still by way of a lane.

## What a fetch costs

Three profiles of the fleet's machines, at about 20,000 fetches a second each, put a fetch at 44 µs in the store. The scheduler's wake-ups came on top.

| part | µs |
| --- | ---: |
| the call that submits the read | 15 |
| the index | 5 |
| the filters of about 20 runs | 3.5 |
| decompressing | 3 |
| channels | 3 |
| the checksum, the rows, allocation and the rest | 14 |

A C program on this virtual machine showed why the first is so large. A call costs about 19 µs, probably to tell the host, and each read in it 4 more. A nap or a wake-up costs 15 to 25.
The first reader yielded so that others could share its call, but an idle core ran it again at once. So the cure is fewer calls and fewer wake-ups, and not a faster search.

`BenchmarkFetch` starts 10,000 fetches a second, on three cores of a crowded machine whose disk others were using. Each figure is one run of 6 s, so only large differences count.

| option | CPU µs a fetch |
| --- | --- |
| a goroutine for each, as before | 52, 52, 46, 45, 53, 51 |
| that, holding reads back while earlier ones are under way ([patch](cold-reads-held.patch)) | 43, 49 |
| that, holding them for 0.3 ms or until there are eight; for 0.7 ms or sixteen | 36, 36; 40, 44 |
| coroutines on one thread, which is woken for each | 41, 42 |
| that, napping between rounds of 0.2 ms; of 0.4 ms | 35, 30; 25, 31 |
| **that, with rounds of 0.3 ms** (runs of 24 s) | 28, 29 |

The loop (`disk/direct/loop_linux.go`) naps only above 3,300 fetches a second, and then adds about 0.3 ms to each read of the disk. A further loop, up to one for two cores, takes a job when 32 wait for the others.
A search steps aside to a goroutine for all that may be slow: opening a file, loading an index, a read of over 64 KiB, an error, or Pebble.

Two smaller changes were judged by profile. Keeping each group's first fence side by side, and searching the index once for a key, took the index from 3.2 µs to 2.1.
Asking memory for all the filters' lines at once ([patch](cold-reads-filters.patch)) saved 0.6, and was dropped since it must repeat Pebble's hash.

On the real node at 4,300 fetches a second, on two crowded cores, the loop showed **no gain**: 0.63 and 0.79 cores, against 0.68 and 0.74. A round then has only one or two reads.
Its causal read p99 was 182 and 97 ms, against 163 and 73, and the lanes read 1.7 keys a second themselves, against 0.1 to 0.4. They do that once no key has come for a while.
We suppose that the one thread lost its processor, and so gave even a small node a second loop. That was not measured.

**The limit of 10 µs is missed.** Of about 26 that are left, 9 are the call, 2 the nap, and the rest is spread thin, mostly misses of the processor's cache. The call's share falls as the rate rises.

## Reads for each fetch

With all of that, the fleet's busiest node was bound by its disk, at 1.55 reads a fetch. We suspected the filters. Scaffolding then counted the reads by kind of key, on one node with about nine runs in a table.

| reads for a fetch | before | after |
| --- | --- | --- |
| a plain value, with the filters' wrong claims | 1.01 to 1.03 | the same |
| a key that does not exist | 0.03 | the same |
| a thread | 1.8 to 2.2 | 1.6 |
| a cart | 4.3 to 4.4 | 1.03 |
| all | 1.55 to 1.77 | 1.05 |

A cart had a row in each checkpoint that had changed it, and a search read them all. Now a table that has outgrown its cache saves a collection of up to 1 KiB whole, if it has it whole.
The head counts the rows, so a search stops when one run has that many. Neither half would gain much alone. The figures took a minute to settle, as the carts were written again.

It costs up to 1 KiB for each changed collection in a checkpoint, which we did not measure apart. No format changes. A thread is written without its old entries, so it mostly stays scattered, as does any larger collection.

## How often the cache misses

`BenchmarkMisses` plays a fleet node's traffic on real arenas: three lanes, 75 MiB, 25,000 reads and as many writes a second. It gives 27,500 fetches a second, where the fleet had 27,000.
It showed something that we had not looked for. The cache was divided equally among the lanes, and routed clients read only one lane's shards. So reads had a third of it.

| misses a second: reads + writes, in thousands | shop | plain values | small sessions | large sessions, read often |
| --- | --- | --- | --- | --- |
| as before | 13.8 + 13.7 | 8.1 + 1.6 | 1.9 + 7.1 | not run |
| clients spread over the lanes | 11.3 + 14.7 | 6.6 + 1.8 | 1.0 + 7.2 | 1.0 + 1.6 |
| **lanes lend each other up to half of their memory** (`arena.Pool`) | 11.9 + 14.0 | 6.7 + 1.7 | 1.1 + 7.1 | 1.5 + 1.6 |
| one arena for all, which is the bound for that | 11.1 + 14.6 | 6.1 + 1.8 | 0.9 + 7.2 | 1.0 + 1.6 |
| one arena, and a key of over 512 bytes is cached only at its second miss ([patch](cold-reads-admission.patch)) | 10.8 + 14.3 | 5.8 + 1.8 | 1.0 + 7.2 | 1.6 + 1.6 |
| that, and credit by size | 10.4 + 13.8 | 6.1 + 1.8 | 0.9 + 6.9 | 1.7 + 1.6 |
| one arena, and a write earns no credit | 11.1 + 15.0 | 6.1 + 1.9 | 0.7 + 7.4 | not run |

Lending gains as much as [spreading the clients](spread-clients.patch), without sending writes and recent tokens by way of a follower. It also serves a hot shard, and reads that other nodes forward.

**A wrong guess** was that keys which are read once, or only written, push out the popular ones. They do, but cleverer admission saves 2 to 6% of the misses, and costs large sessions a quarter more.
Nor are unsaved keys the trouble: checkpoints five times as often save 1 to 4% of the reads' misses. With so flat a tail, most misses are of keys that no cache of this size would keep.

## All together

One node had eight cores of a quiet 32-core machine, three lanes, 32 MiB for keys, and data that grew from 745 to 980 MiB. It answered 35,000 requests a second, for 10 s after 12 of warming:
`test/large serve --items 400000 --cache-mib 32 --page-mib 0 --cores 1-8 --other-cores 9-31 --lanes 3 --shards 6 --rates 35000 --slow-disk 0 --warm-up 12s --duration 10s`.
The two builds took turns on one folder. They differed only in that one had the loads, the loop, the lending and the whole collections turned off. No request failed.

| | without | with |
| --- | --- | --- |
| cores | 4.04, 4.18, 4.59 | 3.33, 3.53, 3.36 |
| MiB read a second | 105, 125, 147 | 101, 108, 112 |
| causal read p50 / p99, ms | 2.0 / 5.0, 2.1 / 5.6, 2.7 / 6.5 | 2.6 / 5.8, 3.3 / 7.2, 3.3 / 7.1 |
| causal write | 3.5 / 7.4, 3.8 / 8.4, 4.6 / 10.1 | 4.4 / 8.9, 5.1 / 10.2, 4.7 / 9.6 |
| held | two of three | two of three |

**The CPU fell by a fifth, and a read got 0.6 to 1.2 ms slower.** All lanes had clients here, and none was full, so this shows neither the lending nor the queues that loads avoid.
The shared folder also blurs the whole collections: each build fetched carts that the other had written.

## What stands in the way

1. **The loop's delay is more than its nap explains.** At 32,000 fetches a second the first loop is probably full, so its rounds grow until 32 jobs wait. To pass jobs on sooner may mend that, and was not tried.
2. **A fetch is still 2.6 times its limit,** and about half of all reads need one.
3. **Writes, forwarded reads and bare pipelines still come to the leader's lane.**
