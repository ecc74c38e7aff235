# Bare strong commands on one connection

**Problem.** A connection runs one bare strong command in each round trip between regions, or about 20 a second. Node.js libraries share one connection
among all their callers, so a rate limiter can fill it, and [a lock's renewal then comes too late](bugs/V21-bare-strong-commands-queue.md). The aim was 100 scripts on different keys in 0.5 s.

**What must hold.** Whoever sees a connection's second command must find its first, at any level and in any region. Different keys are mostly in different strong logs.

## Writes to different slots cannot share round trips

These were weighed by reasoning, and only the last was built.

| option | why not |
| --- | --- |
| Send them together, and keep the order only for each key. | After `SET data … NX` and `SET ready … NX`, a reader could find `ready` without `data`. A node cannot tell such a pair from two callers' commands. |
| Lock every key in one round trip, and run the commands in a second. | That orders them for strong readers. A causal reader never asks the strong log, so the second outcome's vector must cover the first's publication. Any region may publish either, at any time after it commits. |
| Publish a mark on each key first, at which causal readers wait. | A cut between the two round trips would stop causal reads of those keys until it healed. |
| Make the second depend on a future time, by which the first will have been published. | The barrier holds a command until a second region has all that it depends on. So the second still enters its log a round trip after the first. Without the barrier, a cut could leave the majority with a value whose causes it cannot get. |
| Join neighbours that are in one slot into a transaction. | It is safe, and [is done](#writes-to-one-slot-can). But a limiter's keys are in different slots, unless it is given a tag. |

The limit is the one that [weaker pipelines](pipelined-writes.md) met, with a round trip between regions in place of a commit. A second attempt did not refute it, and found a simpler reason.
Two logs commit or lose their entries apart. So unless the first write has committed before the second is proposed, a cut can keep the second and lose the first. Only an atomic commit across strong logs
would avoid that, and a shard would then wait for another's leader whenever one was in doubt. The aim for scripts is missed.

A third attempt designed that atomic commit, in which only the batch's keys would wait and not their shards. It was given up before any code, since it needs all five of these, and each closes a history that the others leave open.

| step | what goes wrong without it |
| --- | --- |
| Place a hold on every key, in one round trip, and end the batch at the first that another has. | Two connections set `a, b` and `b, a`, and the first write of each wins. Holds that came with the writes would deadlock, since a table cannot take a write back. |
| Offer again until every key's offer covers the joined pasts of those before it, with other strong writes kept out. | The first script reads a causal write, and the second misses that write's cause, which its token would have brought. |
| Commit the batch in one log, with its commands, and have any node finish a batch whose holds are overdue. | A crash between two shards' entries keeps `ready` and loses `data`. |
| Run all the commands, but publish them one by one, each with the last one's token. Until then no strong reply, sweep, echo or bundle may show a held key. | A causal reader finds the second write without the first. |
| Release each hold with that token. | Another region publishes the second write with no dependency on the first. |

That is at least three round trips and a regional commit for each command before the replies, or about 0.4 s for 100. A node that died would leave up to 128 keys unreadable at the strong level until another had finished its batch,
and for as long as any of their shards was down. A key that two pipelines share would serve a few batches a second, where it now serves thousands of commands. We judged that worse than a refusal.

## Writes to one slot can

**The rule.** Bare strong writes that wait on a connection, and follow each other in one slot, go as the steps of one transaction. That is a **series**. Transactions already have the ties and the coverage that keep the order for every reader.

| option | outcome |
| --- | --- |
| An ordinary transaction | Wrong. Scripts share its limits, so the tenth of some that each run 100 commands would stop half way. |
| Give each step all the limits | Then one entry could do 256 transactions' work. |
| **Give each step all the limits, and begin none once a quarter has been used** | Chosen. A last step answers how many have run, and the connection sends the rest again. It is a new form in the log, and so needs version 6. |
| Join all the writes of one shard | Not built. Ties are within a slot, and with random keys in six shards it would gain a fifth. |

A series can pass a transaction's limits on its keys together. It is then refused whole, and the connection goes one write at a time for a second.

Two things were nearly missed. A script's own error made a new response, which dropped those of the writes behind it, so that they would have run again. And a series takes more stamps than the span within which a transaction waits out deadlines.

These are 100 scripts in one pipeline, on nine processes that shared three cores of a busy machine, in three runs each. Keys in different slots go one at a time, as all of them used to.

| seconds | from `us` | from `eu` |
| --- | --- | --- |
| different slots | 7.92, 7.66, 8.95 | 9.88, 9.08, 9.27 |
| one tag | 0.14, 0.12, 0.15 | 0.39, 0.30, 0.38 |
| one key | 0.60, 0.21, 0.16 | 0.25, 0.41, 0.23 |

With `keyPrefix: "{limits}"`, the limiter that found the bug got 394 calls a second through one connection, with no refusal, and the lock beside it held.
Through two cuts and two crashes, 7,072 pipelined scripts were acknowledged. None was lost or doubled, and none of 15,361 pairs of reads found a write without an earlier one that had been acknowledged.

**The cost.** One failure leaves up to 256 writes in doubt, as in a chain, where it left one. A series on several keys also ties them, and can wait for their pasts, as any transaction does.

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
