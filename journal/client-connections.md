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
