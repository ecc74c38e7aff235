# Lua scripts

## The problem

No common library for locks or rate limits worked, since all nine that were tried use Lua. redis-py's lock was the worst: `SET NX` granted it,
and the script that releases it was refused, so it was held for ever. `WATCH` is no substitute. Only one of the transactions that overlap on a key can win,
and a prototype finished 81 of them in 5 s on a hot key, against 3,155 scripts.

## Where a script runs

| option | fault |
| --- | --- |
| once, at the coordinator, with its reads validated in the log | It is a watch again, and fails on the hot keys that limiters are. |
| once, at the strong leader, which logs the effects | The leader would need the state as of its last proposal, and not its last applied entry. Nothing else here has that. |
| **in the log, on all nine replicas** | The interpreter becomes part of the log's format. |

The last was chosen. A script is a step of a [transaction](transactions.md), and inherits its barrier, offer, `ONCE` id, rights, deadlines and
[ties](several-keys-at-once.md). Its `KEYS` stand in the step as commands that are never run, so none of that code knows of scripts.

A transaction's limits are decided before its first step, from a forecast. A script has none, so from the first script on each command is counted as it comes.
That includes the plain steps behind it, since the script may have made their key large.

Scripts that only read go through the log too. As strong reads they would have saved an entry, but a node answers all the reads that are ready in one event, and
nothing could have told beforehand that each would take 40 ms. An entry stops once it has done its share.

Entries carry the source. A replicated table of scripts would save one or two kilobytes an entry, but would have to be in every shard, snapshot and backup,
and would need a rule for deletion. Every stock client already copes with `NOSCRIPT`.

## How much of gopher-lua is left

Its parser, compiler and instruction loop are used, and nothing else.

| part | what was wrong | what replaces it |
| --- | --- | --- |
| its library | It prints addresses, fills tables in the order of a Go map, and has no bounds. | our own, in which each function pays before it works |
| its tables | `t[60000000] = 1` allocates about a gigabyte, and `#t` and `next` can take time in proportion to that. | our own, as userdata with one shared metatable |
| `^`, `exp`, `log` | Go computes them differently on amd64 and arm64. | series in `math/big`, at 96 bits |
| `%`, `..`, numerals | `%` rounds unlike Lua 5.1, `..` writes 17 digits and not 14, and `010` is eight. | calls that the rewriter puts in |
| `pcall` | A caught error closes every upvalue, so a closure and its parent then see different variables. | a fresh interpreter for each protected call |

The prototype charged every instruction for the longest string so far, since any might compare it. One argument of 1 MiB would then have left a script a few dozen
instructions. The rewriter charges the comparison itself.

The library is read-only, as in Redis 7, so all runs share it.

### The compiler's mistakes

I expected the trouble to be in the library. Random programs, compared with Redis 7.0, disagreed in five of the first twenty, and each time the compiler was at fault:

- `local f = function` is compiled as `local function f`, so a wrapper calls itself for ever.
- `break` from an inner block leaves its upvalues open.

Reading the compiler then showed four more shapes that looked unsafe: an assignment to several locals, a jump back to a jump, a generic `for` with fewer than three
values, and a load of nil that is merged across a label. The rewriter keeps each from it. After that 20,000 programs agreed.

An interpreter of our own over gopher-lua's syntax tree would need none of those, and would be little longer than the rewriter. It was not built, so that claim is untested.
It is the way to go if more such mistakes turn up, and must then come before version 5 is released, since the count of steps would change.

## What keeps results the same

- `testdata/pinned.txt` has about 120 scripts with their replies, steps and bytes. It gives the same on amd64, on amd64 with fused multiply-add allowed (`GOAMD64=v3`), and on arm64 under QEMU.
- A script can see how its commands are parsed. So the names that it may call are listed by version, errors that Tidemark might reword are replaced by one fixed text,
  and a digest of 270,000 random calls is pinned.
- The cache of compiled scripts differs between replicas, so an entry's effort counts each of its scripts as compiled.
- A panic inside the interpreter becomes an error reply, since it would otherwise stop all nine replicas at the same entry. A panic inside a command is passed on.

## What it costs

All of this is from four cores of a busy Xeon, shared by nine nodes. [The manual](../docs/scripts.md#what-a-script-costs) has the latencies, which are those of any strong write.

A script that releases a lock takes about 30 µs and allocates 21 KB, most of it for a fresh interpreter. To reuse one would save much of that, but a
mistake of the compiler could then read what an earlier script had left in a register, and replicas differ in that. So each run gets a new one.

`BenchmarkRunaways` times about 50 scripts that each spend their steps in one way. They first ranged up to 75 ms, and the dearest functions were then charged more.
Compiling was worse than running: 32 KiB of long sums took 770 ms, since the compiler tries to fold each again at every level. Hence the bound on a script's nodes.

At first an entry counted every script as compiled, at 128 bytes of effort for each byte. A library's script of 2 KB would have filled an entry after 64 runs,
while four of the slowest to compile could share one. Now each source counts eight times as much, but once in an entry.

A tester then found two things that the meter had missed, and both held every replica for seconds. The interpreter keeps its open upvalues in one list, and goes through it for
each variable that a closure captures. And 400 large scripts in one transaction kept evicting each other from the cache. I had timed one script at a time, and had read the
instructions but not the helpers that they call. Now open upvalues are counted, and a transaction's different sources share the limit of one. The same scripts take 70 to 120 ms
from the client, round trip included, and the worst transaction that is still allowed took 370 ms.

### Floods

At first every script was admitted as a short one, and only an entry's share held back slow ones. Now a node [rations](rations.md) a script by what its last run took, which every
replica knows. One that is new to the node pays the difference afterwards, so changing the source each time holds up only that user's own short requests.

Clients sent a script that runs out of steps, back to back for 6 s, while others wrote to the same shard. These are the others' p50 / p99 in milliseconds, from one run of each:

| such clients | causal writes, before | after | strong writes, before | after | a short script at the same node, before | after |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 3.3 / 85 | 2.4 / 49 | 91 / 274 | 66 / 137 | 124 / 282 | 79 / 198 |
| 20 | 3.5 / 178 | 2.4 / 38 | 233 / 465 | 64 / 105 | 383 / 1,095 | 84 / 149 |
| 500 | 3.8 / 383 | 2.8 / 54 | 505 / 1,015 | 71 / 190 | 10 of 12 refused | 93 / 222 |

The flood's own excess now gets only `OVERLOADED`, where before some got `UNKNOWN`. A ration is kept by the node that takes the request, so a flood through all nine
nodes would get nine times as much. That was not measured. The ration also caps short scripts: by their prices, at about 2,500 to 5,000 a second for each node
that takes them, which is reasoned and not measured.

Memory had the same gap, which the tester found too. A node bounds it by the sizes of requests, and a script of 90 bytes could write 14 MB. Forty clients of that took nodes
to 2.2 GB, and other keys' causal writes failed. Now a script may write 2 MiB more than its arguments hold, and its commands count towards its price. Under the same flood no plain
write failed, the slowest causal one took 148 ms, and no node passed 460 MB. Two of 162 short scripts at the flooded node were refused.

## The oracle

Scripts stand in for a share of the traffic that is already checked, and give the same replies: a sixth of the other strong operations, about half of the ledgers'
unwatched turns, and about half of the bank's unwatched transfers. The last two read a value and write it back, so anything that came between would be lost.
The simulator's scribbler also writes the time, random numbers and a table's order, after which replicas must be alike.

With more shapes of program, 32,000 more agreed with Redis 7.0 and 16,000 with Valkey 9.1.

## Clients

Tidemark's own clients send the source every time, as the one step of `ATOMIC`. The source crosses the regions in the entry anyway, so a digest would save only the
first hop. It would also add `NOSCRIPT` to the errors that can follow an attempt in doubt. And as a step, a script's error comes inside a reply, so none of the rules for retries
had to learn of errors that follow a write.
