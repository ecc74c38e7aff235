# Clients in three languages, and ranked reads

**Problem.** Only Go had a client that carried the token. With a stock library each program must get the same rules right, and our own Node example
had got two wrong ([L23a](bugs/L23a-resent-too-late.md), [L23b](bugs/L23b-late-cookie.md)).

## How thin

The libraries' cluster clients were rejected by reasoning: they route by the word after the command's name, which here is the token, and they retry with no id and no
limit on age. So the libraries keep the wire, and the Go client's [rules](go-client-retries.md) are ported with their constants.

- **TypeScript** has one ioredis object for each socket, with queueing, reconnecting and resending off. Attempts wait in our own queue, where their age is checked.
  A TLS socket cannot be reset, so the client opens the TCP socket beneath it.
- **Python** gives each attempt a pooled connection, and the caller's thread polls up to three. A thread for each attempt, or pipelining through a reader thread,
  would add two switches to every call, and neither was built. Only a dial has a thread, and it sends no request. A forked worker drops its parent's connections, and
  ids are random because workers would share a counter. There is no asyncio client.

One set of cases, in Go, drives a small process for each client. Cases as data were the alternative, but would have needed a runner for faults and concurrency in each language.
We took 24 rules out of the clients in one run, and the case aimed at each failed for 23. Python's check of lateness went unnoticed, since its caller's thread ends the call first on waking. It now has a test of its own.

## Ranked reads

Pileus predicts which choice a replica can meet. Sending all choices at once needs no prediction, but multiplies the load, so it was not built. Here they go in turn, and
the prediction is only that a choice which failed three times will fail again. Such reads have flows of their own: a call with 100 ms would otherwise hedge after 33,
before any strong read can return, and spend the budget of strong writes.

## What they cost

The figures are a client's CPU time for a causal call, over that of its library sending the same command with a token and an id. There were 1,000 keys of uneven
popularity, values of 100 bytes, and one node in each region, and every read was checked. Each figure is one run of 1.5 s on 32 cores (AMD EPYC). The three programs ran side by side, and
the commits alternated. The host took much CPU time away in half the runs. `go test ./test/clients -run '^$' -bench Bare -benchtime 1x` runs the same programs in turn.

| client | `GET`, one caller | `GET`, many | `SET`, many |
| --- | --- | --- | --- |
| TypeScript over ioredis 6.2, 64 callers, six runs | 1.03 to 1.26 | 1.07 to 1.30 | 1.01 to 1.25 |
| Python over redis-py 4.3, 16 threads, f3418cb | 1.32, 1.06, 1.24 | 1.35, 1.33, 1.20 | 1.45, 1.39, 1.25 |
| with shorter paths | 1.43, 1.16, 1.09 | 1.25, 1.19, 1.20 | 1.30, 1.30, 1.27 |
| Python over redis-py 7.4, f3418cb | 1.10, 0.88, 1.07 | 1.31, 1.22, 1.05 | 1.23, 1.13, 1.17 |
| with shorter paths | 1.22, 0.95, 0.99 | 0.97, 0.90, 1.10 | 1.01, 1.07, 1.11 |

The shorter paths are three changes, not measured apart: the client packs a command itself, a lone attempt waits on its connection's own poll object, and a read takes a
connection that has just been used without looking at it. Most of the ranges overlap.

We had expected Python's bytecode to be the cost. But a call takes over twice the CPU with 16 threads as with one, in the library too, which points to the
interpreter's lock changing hands at each system call. So the socket is now non-blocking, which saves the poll before each send and each receive. That change has not been timed on a quiet machine.
