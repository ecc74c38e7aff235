# What clients cost: reads, many connections and the Go client

## The problem

Reads were a quarter of all CPU at 800,000 requests a second. One user could have under 7,000 connections to a node,
where a fleet needs 10,000. And the Go client spent 17 µs of its own on a call, as much as all nine servers.

Figures are from a quiet 32-core machine that also ran the load. On a crowded one the same binary took 5.7 to 8.6 µs a
read from one run to the next, which showed nothing.

## The read path

Three changes were made: a pipeline's next 16 keys are prefetched together, a small command is parsed where it lies in
the buffer, and a MAC is not computed again for the token that came just before.

The prefetch parses commands twice. To parse them once and put off their reads would save that, but a reply that then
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

The driver's figure for `tidemark-client` is no measure of this: with 32 threads and one channel of requests it gave 86,
49 and 30 µs before, and 76, 48 and 24 after, at 50,000, 200,000 and 500,000 offered.

## The comparison

`test/peers` keeps etcd built in from its Go module, at 3.7.4. Debian has 3.4.23 and conda-forge 3.4.16, which would be
unfair to it.
