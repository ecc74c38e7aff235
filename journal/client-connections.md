# Serving client connections

**Problem.** At 400,000 requests a second on a dozen cores a request has about 30 µs in all, and nine
in ten are reads that the core answers at once. The same code faces clients that never read, or that
announce data and never send it. We knew both from the requirements, not from a failure.

## Who writes the reply

| option | cost | how we know |
| --- | --- | --- |
| a goroutine for each request | a start and two hand-offs for each request | reasoned |
| a reader and a writer goroutine for each connection | a wake-up for each batch, so one for each unpipelined read | reasoned |
| redcon | RESP2 only, no late completion, an unbounded read buffer | read in its source |
| **the reader writes; a late response starts a short-lived writer** | no hand-off for a read | measured |

`BenchmarkReads` (loopback, a backend that does nothing, a token checked and a new one signed each time,
the client's own work included, a shared machine): 1.6 µs a request in pipelines of 32, an 18 µs round trip
unpipelined, and no allocation. Of the CPU, 31% is system calls and 24% the two MACs, at about 0.27 µs
each. A reply whose past is unchanged returns the client's own token and saves one of them.

The parser is an ordinary blocking one. It asks the socket for more only when it has used all that it
has, so the connection's `Read` is where a batch ends. That spared us a resumable parser.

## Bounding replies

A reply's size is unknown until the core has made it, so refusing to read more requests is not enough:
one batch of 128 `GET`s of 1 MiB is 128 MiB, on every connection. Options, all only reasoned about:

- Close a connection that is over its limit, as Redis can. That punishes an honest pipeline of large reads.
- Reserve the worst case for each read. That allows a handful of requests in flight.
- **Drop a reply that does not fit, and run the read again when it is first in line.** Reads are safe to
  repeat, and a write's reply is small enough to pay for in advance.

Each connection has 32 KiB of its own and borrows the rest from one pool, so when hostile clients empty
the pool, ordinary requests go on. In the test, 24 clients ask for 960 MiB and never read; with a 16 MiB
pool the heap stays within 22 MiB. Our first measurement said 79 MiB. It was taken while the backend was
still making replies, and the collector counts those as live.

**Left open.** After one reply is dropped, the later reads of its batch are postponed unmade, but those already waiting in the core
are still made twice. A read that is run again starts its `TIMEOUT` again.

**What that missed.** Floods of 1 MiB values by an independent check took a node to 8 GiB in two ways (measured, 100 connections):

- A finished `MGET` kept its values until the core's turn ended. We first guessed that reading doomed keys was the cause, and skipping
  them changed nothing; freeing the values brought it to 560 MiB.
- Each strong read holds a copy of its key inside the core. Postponing those too made 50 of them take 4 s in place of 0.1, so the core
  bounds the copies itself, at 128 MiB. The peak is now about 450 MiB.

## Bare commands

Each needs the token of the one before, so they reach the core one at a time. Pipelined bare reads still
share one write. Pipelined bare writes each wait for a disk; prefixed ones do not wait for each other.

## What a request costs its reactor

At 600,000 requests a second, the reactors of `us` were about 70% busy. A profile of them on a Xeon was flat:

| part | share |
| --- | ---: |
| reading the cache and building the reply | 31% |
| system calls for sockets, and naps | 24% |
| checking and signing tokens, of which HMAC-SHA256 was 7 | 11% |
| queueing, counting and framing replies | 12% |
| parsing and rights | 9% |
| reading the clock | 3% |

| option | gain | kept? |
| --- | --- | --- |
| CBC-MAC with AES for tokens. A body has one length and two blocks, so that is sound. The token's label says which MAC it has. | 62 ns a MAC against 340. A request in `BenchmarkCachedReads` takes 1.9 µs against 2.3. | yes, from version 5. A tester altered 3,329 tokens across an upgrade and a rotation, and all were refused. |
| HMAC on saved states and ready-padded blocks | 250 ns a MAC | no: too little for cryptography of our own |
| A table of tokens that have been checked | Reasoned to be 2%. A shopper's requests go to three nodes, and a miss in the processor's cache costs a third of an HMAC. | no |
| One reading of the clock for a batch | 2% by the profile; not measured alone | yes |
| Fewer copies of a call and its response | 6% of that benchmark, in four pairs of five | yes |
| Cached reads that skip the queue of calls | Reasoned to be 4%, for a second path through the limits on memory | no |
| io_uring | At most 5%, by the profile. With `--connections 200`, system calls were 41% of a reactor, but entering and leaving them only 2%. The rest is TCP, which a ring runs too. | not built |

Two alternating runs on a quiet Xeon of 32 cores, of 3 s with 20,000 items, give the kept changes together. The reactors' time is from their `loop_busy_seconds_total`.

| | reactors' µs a request, before | after | requests per server CPU-second, before | after |
| --- | --- | --- | --- | --- |
| 600,000 a second | 7.54, 7.50 | 6.94, 6.87 | 42,800, 42,400 | 45,200, 44,000 |
| 160,000 a second, with `--connections 222` | 18.3, 18.9 | 17.7, 17.3 | 15,100, 14,700 | 15,000, 15,600 |

The aim was to halve parsing, tokens and replies, and about a quarter went. Nothing that is left of them is over 2% of a reactor. With many connections the
reactors are about a quarter of a node's CPU, so 20,000 requests per CPU-second there must come from cheaper rounds.
