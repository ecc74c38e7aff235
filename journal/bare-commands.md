# What a bare command sees, and at which level

## The problem

A trial with stock Redis libraries found two silent ways to get less than was asked for.

- A library that reconnects repeats its login and nothing else. `CONSISTENCY STRONG` was lost, and a `GET` in a cut gave a stale value.
- Libraries cannot pass tokens, so two servers in one region missed 76 of 1,000 of each other's acknowledged writes.
  Writing at one node and reading at once at another, 8e9f96d missed 43 of 300, and this design none.

## The level

It is part of the login, as in `ann+strong`, and `CONSISTENCY` can only weaken it. No user's name could ever contain `+`,
and all four libraries that the tests run pass it through a URL unchanged.

- A reload of a user's level reaches open connections, or a pool would hold connections of two levels. What a client has asked for by name stays.
- With no users a refused login used to change nothing. A library may only log that refusal, so one that names a level now lasts.
- `RESET` forgets the level with the login. To keep it would leave `+eventual` to the next borrower of a pooled connection.

## Seeing the region

All that a region acknowledges or shows has been applied from its regional log by some replica, be it a local write, a revealed one or a
strong outcome. So a bare write, which is evaluated in that log, needed nothing. A bare read waits for a **confirmation**: a quorum read
of the log, which asks one other replica where its log ends (`replica/confirm.go`).

| option | outcome |
| --- | --- |
| Read at the leader, under a lease | Not built: a paused leader would answer wrongly, unless clocks matter |
| Acknowledge a write only when all three have applied it | Not built: one dead replica stops writes, and what a read shows is not covered |
| The strong log's read as it was | Not used: it starts with the node's next round of proposals, up to 1 ms later, and would use up a round that a write wants |
| A round for each read | Not built: bare commands run in order, so a pipeline of 100 would take 100 round trips |
| **Tickets** | Chosen. A node numbers its confirmations. All that one read of a socket brings has the next number as its ticket, and `TryRead` serves it outside the core once the shard has confirmed that number |

The first read of a pipeline has all of the node's shards confirmed, in the same frames. Rounds overlap.

**A log that has lost entries** confirms a state that is older than what was shown. Two rules cover that, and each has a script that fails without it.
The region's new epoch is stamped above all that the others had written, so bare commands wait until the frontier has passed it. And while its own gap
is open, their key is first checked against the strong log. The price is that after a whole region's power cut, bare commands wait for its backlog.

**Bare commands that run as strong** at first took the key from their own replica as it was. With a causal `SET` acknowledged at one node,
a `SET NX` on a new connection to another overwrote it 45 times in 100, and a strong login's `GET` missed it 34 times (60 trials calm, 40 with
one node 50 ms late). On one connection the token prevents both, so a pool weakened them. They now wait for a confirmation too. They do not
wait for the two rules above, since that would add refusals to strong requests after a recovery.

## What it costs

Nine nodes of `tidemark dev` and redis-benchmark 7.0.15 shared a quiet machine of 32 cores (AMD EPYC), with no writes. Old is 8e9f96d and new is 68f409c.
Runs alternated, each on a fresh cluster with 2,000 values of 100 bytes, and all are listed in order. Each lasted 0.2 to 3 s, and asked one node:

    redis-benchmark -p PORT -r 2000 -c CONNECTIONS -P PIPELINE -n COUNT [CAUSAL -] GET key:__rand_int__

| thousands a second | bare, old | bare, new | after `CAUSAL -`, old | after `CAUSAL -`, new |
| --- | --- | --- | --- | --- |
| one connection | 17, 21, 15 | 2.5, 3.0, 2.9 | 9.5, 18, 15 | 11, 13, 16 |
| one, pipelines of 100 | 509, 445, 478 | 119, 127, 149 | 324, 308, 335 | 268, 244, 344 |
| 50 connections | 62, 66, 80 | 27, 27, 39 | 56, 69, 67 | 70, 68, 68 |
| 50, pipelines of 16 | 685, 927, 915 | 365, 319, 418 | 524, 853, 846 | 751, 725, 809 |

| median, ms (and the worst run's p99) | bare, old | bare, new | after `CAUSAL -`, new |
| --- | --- | --- | --- |
| one connection | 0.04, 0.03, 0.04 (0.29) | 0.35, 0.28, 0.30 (1.1) | 0.05, 0.05, 0.04 (0.38) |
| one, pipelines of 100 | 0.14, 0.17, 0.17 (0.64) | 0.47, 0.42, 0.39 (1.1) | 0.32, 0.34, 0.24 (0.83) |
| 50 connections | 0.54, 0.54, 0.44 (1.6) | 1.4, 1.3, 1.1 (5.2) | 0.49, 0.50, 0.51 (0.99) |
| 50, pipelines of 16 | 0.94, 0.66, 0.73 (2.1) | 1.4, 1.5, 1.3 (5.3) | 0.85, 0.89, 0.75 (2.0) |

So a confirmation adds about 0.27 ms to a lone read, and 50 connections get about 40% of what they did. redis-benchmark has one thread, which may be what
limits the faster columns, and it checks no value. Earlier runs on four cores of an overloaded machine had medians of 0.31 to 0.50 ms against 0.04.

A bare read now wakes four more threads: this node's core, the other's, this one's again, and the writer of the reply.

### Requests that name a level

They should pay nothing, and `shop` sends only those. On the same machine, 8e9f96d alternated with c2ffca3, which also has the purge, the versions, the lone voter
and the assertions: `scripts/benchmarks --rates 20000,200000,400000 --seconds 10 load`. No answer was wrong, and no request failed. A p99 is in ms, and the worse of reads and writes.

| ops/s | held | ops per server CPU-second | eventual p99 | causal p99 | strong p99 |
| --- | --- | --- | --- | --- | --- |
| 20,000, old | 3 of 3 | 2,347; 2,408; 2,447 | 5.4, 4.5, 4.5 | 5.5, 4.9, 4.5 | 96, 95, 95 |
| 20,000, new | 3 of 3 | 2,360; 2,539; 2,340 | 4.7, 6.0, 4.3 | 4.6, 6.0, 4.5 | 95, 97, 95 |
| 200,000, old | 2 of 3 | 15,232; 15,163; 15,082 | 10.1, 7.7, 8.0 | 10.3, 7.8, 8.1 | 104, 101, 102 |
| 200,000, new | 3 of 3 | 14,756; 16,763; 14,837 | 9.7, 9.9, 9.2 | 9.6, 9.9, 9.2 | 104, 105, 103 |
| 400,000, old | 0 of 3 | 23,602; 23,899; 23,287 | 16.9, 15.2, 14.1 | 16.9, 15.0, 14.1 | 118, 115, 114 |
| 400,000, new | 0 of 3 | 22,945; 26,058; 22,906 | 16.2, 17.3, 16.0 | 16.2, 17.3, 15.8 | 116, 118, 116 |

The median cost in CPU rose by 2 to 3%. The median p99 of weaker writes rose from 8.1 to 9.7 ms at 200,000 and from 15.2 to 16.2 at 400,000, but the ranges overlap,
so three runs neither show a loss there nor rule one out.

## Wrong guesses, and what is left

- The 250 µs between frames to one peer looked like the floor of an unpipelined read. With it taken out the medians were 0.41, 0.34 and 0.31 ms,
  against 0.40, 0.58 and 0.32: no gain that this noise could show. That was wrong, as the next section shows.
- The checker at first owed a read only what was acknowledged strictly before it was sent. The simulator's scripts send at the very moment of the reply,
  so a mutant that took a failed confirmation for a good one got through.
- Not measured: reads beside writes. A confirmation waits for entries that are still being synced. A replica could answer with its durable end instead.
- A node that lacks the shard forwards a pipeline's reads one at a time, as it did before, and each now takes a confirmation of its own.

## A lone read

One connection's bare `GET`s were seven times slower than Valkey's. On a quiet machine their median was 0.247 ms, which is the spacing of frames. So a lane
that has no other request now sends a confirmation's question and answer at once. With more to do it keeps the spacing, which gathers their frames.

Reads a second, and the median in ms, from `valkey-benchmark -t get -r 2000` at one node of nine, on a quiet Xeon of 32 cores. Each is one run of about a second.
The two figures for one connection are at the leader and at a follower.

| | one connection | four | 50 |
| --- | --- | --- | --- |
| before | 3,720; 3,790 (0.25) | 5,620 (0.74) | 50,600 (0.89) |
| **frames at once** | 6,280; 6,870 (0.12) | 5,300 (0.78) | 47,800 (0.94) |
| and the lane writes a lone reply itself ([patch](bare-commands-direct-write.patch)) | 6,470; 7,670 (0.11) | 7,000 (0.54) | 38,900 (1.22) |
| and no loop naps | 6,530; 7,510 (0.11) | 11,560 (0.31) | 53,000 (0.83) |
| an eventual login | 26,900 to 27,900 (0.03) | | |
| Valkey, with no replicas | 33,700 (0.03) | | |

The lane's own write saves one wake-up of six, but puts clients' sockets on the node's busiest thread, so it was left out. Naps halve what four connections get, and
stay because they [save much CPU at the peak](reactor.md). What remains is two trips and five wake-ups. Only a lease would remove the second trip, and a paused
leader would then answer wrongly unless clocks mattered. A cache that can do without the promise logs in as eventual, and is nearly as fast as Valkey.

## A pipeline's replies

In a profile of 50 connections that sent `GET`s in pipelines of 16, writes to their sockets took 30% of the node's CPU, and more than finding the keys did. The first read's reply left by itself,
and so did all that were ready whenever a later read had to visit a lane. Whoever starts a connection's next command now sends the replies too, and they linger for up to 1 ms while a weaker read is under way (`server/linger.go`).

A pipeline of 16 reads of new keys then reached its client in 1.1 reads of the socket, and not in 6 to 9. These are three alternating runs of d5ca0934 against 05d1fd0c, on a quiet 32-core machine, with 100,000 keys.

| thousands of `GET`s a second | before | after | Valkey, in one run |
| --- | --- | --- | --- |
| 50 connections in pipelines of 16 | 423, 427, 444 | 474, 467, 476 | 755 |
| the same on an empty cluster, where a fifth are a key's first miss | 244, 240, 249 | 264, 270, 273 | |
| one connection, with no pipeline | 2.3, 2.6, 2.7 | 2.7, 2.8, 2.8 | 8.0 |

**What stands in the way.** A pipeline waits about 1 ms for its confirmation. Trials with no naps gained a further 14%, and none with no spacing of frames. A lone read still takes two trips to Valkey's one.

The first miss of a key visits its lane, since only that knows whether the key may be on the disk. A table that has evicted nothing could post that for other threads. It was not built:
a large record leaves the arena for a moment as it is evicted, and a reader who came just then would be told that the key is missing.
