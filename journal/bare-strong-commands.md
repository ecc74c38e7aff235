# Bare strong commands on one connection

**Problem.** A connection runs one bare strong command in each round trip between regions, or about 20 a second. Node.js libraries share one connection
among all their callers, so a rate limiter can fill it, and [a lock's renewal then comes too late](bugs/V21-bare-strong-commands-queue.md). The aim was 100 scripts on different keys in 0.5 s.

**What must hold.** Whoever sees a connection's second command must find its first, at any level and in any region. Different keys are mostly in different strong logs.

## Sharing round trips

These were weighed by reasoning, and none was built.

| option | why not |
| --- | --- |
| Send them together, and keep the order only for each key. | After `SET data … NX` and `SET ready … NX`, a reader could find `ready` without `data`. A node cannot tell such a pair from two callers' commands. |
| Lock every key in one round trip, and run the commands in a second. | That orders them for strong readers. A causal reader never asks the strong log, so the second outcome's vector must cover the first's publication. Any region may publish either, at any time after it commits. |
| Publish a mark on each key first, at which causal readers wait. | A cut between the two round trips would stop causal reads of those keys until it healed. |
| Make the second depend on a future time, by which the first will have been published. | The barrier holds a command until a second region has all that it depends on. So the second still enters its log a round trip after the first. Without the barrier, a cut could leave the majority with a value whose causes it cannot get. |
| Join neighbours that are in one slot into a transaction. | It is safe, but a limiter's keys are in different slots. Scripts would also share one transaction's limits. |

The limit is the one that [weaker pipelines](pipelined-writes.md) met, with a round trip between regions in place of a commit. Nobody else has yet tried to refute this argument.

## Bounding the wait

| option | |
| --- | --- |
| Count every command's 2 s from its arrival. | A pipeline of 100 `SET … NX`, which has always worked, would have most of its commands refused. So would a long one of weaker writes on a slow disk. |
| Stop reading while the queue is long. | The renewal would wait in the socket instead. |
| **Count a strong command's time from its arrival, but not the turns of those that came with it.** | Chosen. Whoever sends a batch means to wait for it, while a caller who comes later is answered or refused in time. |

Commands come together if they are read within 100 ms, or while the node is keeping their client waiting. A command is refused once half of its time has gone, since a write that starts later is likelier to end in doubt.

**What is left.** Replies keep their order, so a command that comes behind a batch hears of its refusal only when the batch has ended. A connection that always has over 1,024 commands waiting looks like one batch.
