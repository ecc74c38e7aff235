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

Nine nodes of `tidemark dev` and `redis-benchmark -r 2000` shared four cores, with no writes. Other work held the machine's load at about 260 on 32 cores,
so rates are far below a quiet machine's, and only their ratios and the medians say much. Old is 8e9f96d. Runs alternated.

| bare `GET` | old, thousands a second | new | old median, ms | new |
| --- | --- | --- | --- | --- |
| one connection | 7.2, 8.6, 11.6 | 0.9, 0.6, 0.5 | 0.04, 0.04, 0.04 | 0.31, 0.42, 0.50 |
| one, pipelines of 100 | 124, 321, 259 | 35, 30, 34 | 0.24, 0.19, 0.19 | 0.74, 0.90, 0.64 |
| 50 connections | 19, 19, 18 | 6.0, 8.9, 7.9 | 1.0, 1.1, 0.8 | 4.6, 3.2, 3.2 |
| 50, pipelines of 16 | 192, 196, 163 | 85, 86, 61 | 2.1, 2.1, 3.0 | 5.4, 4.3, 6.2 |
| the same after `CAUSAL -` | 153, 153, 141 | 150, 166, 155 | 3.5, 3.3, 3.5 | 3.1, 3.2, 3.2 |

A bare read now wakes four more threads: this node's core, the other's, this one's again, and the writer of the reply.

## Wrong guesses, and what is left

- The 250 µs between frames to one peer looked like the floor of an unpipelined read. With it taken out the medians were 0.41, 0.34 and 0.31 ms,
  against 0.40, 0.58 and 0.32: no gain that this noise could show. It stays.
- The checker at first owed a read only what was acknowledged strictly before it was sent. The simulator's scripts send at the very moment of the reply,
  so a mutant that took a failed confirmation for a good one got through.
- Not measured: reads beside writes. A confirmation waits for entries that are still being synced. A replica could answer with its durable end instead.
- A node that lacks the shard forwards a pipeline's reads one at a time, as it did before, and each now takes a confirmation of its own.
