# Bare strong commands on one connection

**Problem.** A connection runs one bare strong command in each round trip between regions, or about 20 a second. Node.js libraries share one connection
among all their callers, so a rate limiter can fill it, and [a lock's renewal then comes too late](bugs/V21-bare-strong-commands-queue.md). The aim was 100 scripts on different keys in 0.5 s.

**What must hold.** Whoever sees a connection's second command must find its first, at any level and in any region. Different keys are mostly in different strong logs.

## Writes cannot share round trips

These were weighed by reasoning, and none was built.

| option | why not |
| --- | --- |
| Send them together, and keep the order only for each key. | After `SET data … NX` and `SET ready … NX`, a reader could find `ready` without `data`. A node cannot tell such a pair from two callers' commands. |
| Lock every key in one round trip, and run the commands in a second. | That orders them for strong readers. A causal reader never asks the strong log, so the second outcome's vector must cover the first's publication. Any region may publish either, at any time after it commits. |
| Publish a mark on each key first, at which causal readers wait. | A cut between the two round trips would stop causal reads of those keys until it healed. |
| Make the second depend on a future time, by which the first will have been published. | The barrier holds a command until a second region has all that it depends on. So the second still enters its log a round trip after the first. Without the barrier, a cut could leave the majority with a value whose causes it cannot get. |
| Join neighbours that are in one slot into a transaction. | It is safe, but a limiter's keys are in different slots. Scripts would also share one transaction's limits. |

The limit is the one that [weaker pipelines](pipelined-writes.md) met, with a round trip between regions in place of a commit. A second attempt did not refute it, and found a simpler reason.
Two logs commit or lose their entries apart. So unless the first write has committed before the second is proposed, a cut can keep the second and lose the first. Only an atomic commit across strong logs
would avoid that, and a shard would then wait for another's leader whenever one was in doubt. The aim for scripts is missed.

## Reads can

**The rule.** A connection's strong reads still run one at a time. The first has all the node's strong logs confirmed at once, with the [tickets](bare-commands.md) of bare causal reads, and each then needs only a confirmation
that serves its ticket. A read passes its ticket on if its key has not changed since that ticket's instant. After any other command the next read gets a new one.

**Why it is safe.** A ticket's instant is when the confirmation with its number began, which is after the read arrived. A later confirmation brings all that was committed by then. If the key has not changed since, the reply
was true at that instant, so the read takes effect there. Otherwise it takes effect before its reply, and the next read's instant is after that. Either way the instants are in the connection's order.
Weaker writes are found as before, by the token that each read passes to the next.

| option | outcome |
| --- | --- |
| Share the confirmations, and no more | Wrong. With the check taken out, the simulator read a flag and missed the data that had been written before it. |
| Read every key twice, and keep those that are equal | Not built. It takes two round trips, and equal replies do not show that nothing changed in between. |
| Compare with the key's state when its own shard's confirmation began | Not built. Shards begin theirs at different instants, and a pipeline goes back and forth between shards. |
| **Note the next ticket at each change, by a hash of the key** | Chosen. A replica keeps 32 KiB for it, from its first such pipeline on. |

On real processes that shared three cores, 100 `GET`s of a strong login in `us` took 4.34 to 4.46 s, and now take 0.06 to 0.07 s, in three runs each. Nothing stored or sent has changed, so this holds at version 5 too.

## Bounding the wait

| option | |
| --- | --- |
| Count every command's 2 s from its arrival. | A pipeline of 100 `SET … NX`, which has always worked, would have most of its commands refused. So would a long one of weaker writes on a slow disk. |
| Stop reading while the queue is long. | The renewal would wait in the socket instead. |
| **Count a strong command's time from its arrival, but not the turns of those that came with it.** | Chosen. Whoever sends a batch means to wait for it, while a caller who comes later is answered or refused in time. |

Commands come together if they are read within 100 ms, or while the node is keeping their client waiting. A command is refused once half of its time has gone, since a write that starts later is likelier to end in doubt.

**What is left.** Replies keep their order, so a command that comes behind a batch hears of its refusal only when the batch has ended. A connection that always has over 1,024 commands waiting looks like one batch.
