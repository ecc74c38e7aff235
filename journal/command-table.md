# One table of commands

## The problem

`HINCRBY` was in eight product files, and eleven switches went by operation. `Writes()` was `o >= Set && o != Scan`, so a read
added at the end of the constants, as their comment said to, became a write. `COMMAND` took a command's group from the first
letter of its name. A key's head counted any element that was not a field as a thread's entry. Expiry, reservations, sets and
sorted sets would bring about thirty more commands.

## The options

| option | why not |
| --- | --- |
| One struct for each command, with its parser and its evaluator | `command` is in `model`, and is imported by the client and by rights. Evaluators need `storage/table`. |
| A row for each name | Names and operations are many to many: four names are `Increment`, and `SET` is four operations. Flags belong to the operation, since a log holds only its number. |
| Rows that each type's file registers in `init` | No one place would show the numbers, and a program that did not import `evaluate` would have no table. |
| **A row for each operation, holding its names; and a map of functions at the top of each type's file** | Chosen. A test joins the two, and fails if either lacks an operation. |

Both are arrays of 256 indexed by the operation's byte, so a look-up has no bounds check, and the compiler refuses a number that is
used twice. A row with no flags is a read that needs the right to read, which is the safe thing to forget.

The shape of a reply belongs to the name and not to the operation: `HMSET` is stored as `HSET`, and the server answers `OK`. So it
needs no new version, and a remembered reply serves either name.

A read never enters a log, not even a strong one that merges (`agreed.Execute` leaves the command out). But a node forwards it, so
the four new reads have version 2.

## Checks

- The digest of 20 simulated seeds was the same before and after.
- A throwaway test ran 120,000 random commands on two merging copies of a key, under the old code and the new. It hashed every
  encoding, parse error, reply, written cell, cost and effort. The hashes were equal.
- 9,000 random commands, mostly the new ones, gave the same bytes as Valkey 9.1: bare, `CAUSAL` and `STRONG`, in RESP2 and RESP3.
  Fields were written in byte order, which is the order that Tidemark lists them in.

`BenchmarkCommands` parses, prices and evaluates. These are medians of 480 short runs, old and new in turn, on one core of an
AMD EPYC that was overloaded with other work. Single runs varied threefold, so they show only that nothing became slower.

| | before, ns | after, ns | allocations |
| --- | ---: | ---: | --- |
| `GET` | 147 | 145 | 0 |
| `HGET` | 274 | 261 | 1 |
| `HGETALL` | 1,035 | 987 | 5 |
| `XREVRANGE` | 2,462 | 2,473 | 7 |
| `SET` | 227 | 201 | 1, now 0 |
| `HINCRBY` | 599 | 586 | 4, now 3 |
| the server's `BenchmarkReads`, 32 deep | 6,227 | 5,671 | 0 |

## Where the planned commands fit

- An option that is stored, such as a deadline, is a field of `Command` and a bit in `operands`. The rows of version 1 cannot gain one,
  since their bytes must not change. So `SET … EX` leads to a new operation, as `SET … NX` does.
- A new collection is a `keytype`, a prefix in `table/head.go`, a stored count, and a file in `evaluate`.
  `TestEveryCollectionIsCountedApartAndStored` fails until its count is stored and its names are within the bounds.
- RESP3's sets and doubles are new shapes. `CHANGES` has the flag `spansShard`, as `SCAN` does.
- Reservations are conditional writes. `Writer` has only the key's record today, and must be given their table too.
