# What a stranger can cost

**The problem.** Go's TLS buffers a whole handshake message before it checks any of it, and takes a Certificate of up
to 256 KiB even where none was asked for. Only the 8,192 connections bounded strangers at the client port. The other two
ports had small bounds, which strangers could fill. And a closed connection was refunded while the node still had its calls.

These are single runs against one node of `tidemark dev --secure --nodes 1`, with `GOMAXPROCS=4`, on a busy machine. The
node starts at 29 MB. A peak is resident memory, garbage included, which the collector lets grow to about 400 MB.

| | before | after |
| --- | --- | --- |
| client port: 8,100 connections, each one byte short of a 256 KiB Certificate | 3,016 MB | 341 MB |
| the same at the peer port | 360 MB | 55 MB |
| the same at the admin address | 144 MB | 168 MB |
| 8,100 that stop just within the new allowance: client, peer | not run | 345, 332 MB |
| 8,100 unfinished HTTP requests, each of 4,000 tiny headers | 133 MB | 441 MB |
| a user sends seven `MGET`s of 1,000 keys and resets, for 8 s on 32 connections | 1,543 MB | 393 MB |
| the same with three, of 1 KiB keys | 818 MB | 617 MB |
| health checks that pass behind 1,500 idle sockets | 0 of 3 | 3 of 3 |
| peer handshakes with 80 ms of delay that pass during 3,000 connections a second, from their own address or another | 0 of 20 | 20 of 20 |
| 8,000 honest clients connect at once, and retry at once | 2.2 to 3.1 s, no retry | 3.7 to 5.2 s, 800 to 3,100 retries |

The admin address got worse at its worst, because it used to stop accepting, which is what failed the probes.

**Bytes are metered beneath TLS.** A total for the time before login would have missed a user, who can send the same
message after the handshake. So the rule is the same for all: 20 KiB for the handshake, and then 20 KiB for each read to
yield something. Parsing TLS records ourselves would not do, since version 1.3 hides their type. HTTP gets 32 KiB a request.

**At the bound, the address with the most strangers loses its oldest.** The other options were only reasoned, but for the first two, which were what we had.

| option | what goes wrong |
| --- | --- |
| stop accepting | idle sockets keep everyone out |
| close the oldest of all | a flood closes a distant peer before its second round trip |
| a fixed cap for each address | a load balancer, or a host with a large pool, meets it when nobody else wants the room |
| **close the oldest of the address with the most** | a flood from as many addresses as there are places, or from the caller's own, is back at the second row |

**Accepting slows down while that helps.** The bound makes a burst of honest clients evict each other. Giving each at least
100 ms left 10,292 retries for 8,000 clients. A longer minimum would let a slower flood fill the kernel's queue, which knows
nothing of addresses. So it stretches to 2 s only while callers keep logging in, which a flood cannot imitate.

**A closed connection keeps its place until its calls end.** Charging only their bytes would have left each new connection
its free 32 KiB, and its buffers, which the calls keep alive. The price is that a user who resets connections with slow
requests can use up the places for as long as their `TIMEOUT`, as they could by staying connected.
