# Narrow types for recovery and for a replica's duties

## The problem

`consensus.Group` and `replica.Replica` were spread over many small files, but each was one type, and any method could touch any field.
A reader could not tell what a change to recovery might disturb. A review counted the methods, and concluded that a newcomer could add
a command but could not safely change recovery.

## How we chose the cuts

A small program on `go/types` listed, for each file, the fields that it used, the methods that it called in other files, and those of
its own that other files called. Most of a replica's background duties turned out to need only the two logs, their own state, and one
to three methods of the request path. Recovery needed 29 of the group's other methods and 20 of its fields.

| option | for | against |
| --- | --- | --- |
| Leave it. | No risk. | The problem stays. |
| Small types that each point back at the whole. | It is mechanical, and lowers the count of methods. | Every field is still in reach, so nothing is gained. |
| Small types that get a shared base and a few named methods. **Chosen.** | A type's declaration lists what it can do. | The connections are written out by hand. |
| A package for each. | The compiler would enforce every boundary. | The messages, the memento and `Call` would all have to be exported. |

## The result

| type | fields before | after | methods before | after |
| --- | ---: | ---: | ---: | ---: |
| `consensus.Group` | 54 | 47 | 381 | 326 |
| `replica.Replica` | 67 | 31 | 320 | 209 |

The counts are of each type's own fields and methods, and an embedded type counts as one field.

- In `consensus`, the base is `membership`, which knows the roster and can send messages. On it stand `recoverer` (23 methods), `proof` (16),
  `registerClient` (10) and `census` (7). The recoverer reaches its member only through `recoverable`, an interface of 17 methods.
  `diskCheck` has a smaller one, `checkable`.
- In `replica`, the base is `shardLogs`, which has the two logs and 29 methods with no state of their own. On it stand the eraser and 18 duties. The
  largest duty has 19 methods. `duties.connect` gives each what else it may use. One `task` type replaced nine flags that each meant that a command was on its way.

Twenty-five simulator seeds in each of six modes gave the same digests before the change, after the recoverer was split off, and after the duties and `proof` were.
Twelve seeds in each of three modes did the same for `diskCheck` and the eraser.

## What is left

`Group` is still far larger than etcd's `raft`. Snapshots, submissions, checkpoints and rejoining are still its methods. They share the log, the
applied index and the Raft node, so a cut between them needs a design, and not only a move. `inSync` and `leftoverFetch` have their own
state, but are still given the whole group.

## A trap

The table of mutants finds its places by text, and looks in the rest of the package if a text has left its file. After the move, one row found
the same text in another file, where it would have compiled and tested nothing. Another matched the end of a longer name. So when code moves,
read where each row has landed, and run it.
