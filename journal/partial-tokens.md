# Serving a user from a lost region

**Problem.** A shop moves its users out of a lost region. One whose token named a write that only that region had got `BEHIND` on
every key, and the Python client took 9.7 s to say so, since it retried for all of its time. Her only way on was to drop the token, which also
drops everything else that she has seen.

**Refusing at once.** A node that has not heard a region for 3 s refuses tokens beyond what it can still get. That includes what the third region
has, since that one passes a silent region's writes on. A node that seems isolated from its own region says nothing of the kind, because clients
stop retrying on one node's word.

**Going on.** These were weighed by reasoning, and only the last was built.

| option | |
| --- | --- |
| The client drops the token, and keeps a copy for later. | She loses her own writes in the new region whenever she changes machine, and each middleware needs a second kind of cookie. |
| A command splits a token, and the client sends the part. | It takes three round trips for each call, or a state machine in each of three clients, just when the other regions are fullest. |
| The node cuts the token down to its frontier for each request, and returns one token for everything. | Nothing records what she has seen since. A node that has heard less of the frontier, as while the backlog arrives, would take her reads backward. |
| One token with two vectors. | It does not fit in 64 characters. |
| **The node cuts it down, and returns two tokens.** | Chosen. Clients and cookies already hold tokens side by side, and a stock client that stores the reply's token needs no change. |

The first token is complete in this region, so it is never cut. The second has a mark in a spare bit, for which `MERGETOKENS` and eventual reads keep it apart.
The cutting is done in the server before a request starts, so the core sees only ordinary requests, and no log or message changed.

**A wrong first guess.** The first design ended the cutting when the region was heard again. A user who had been served all through the cut would then have
been refused for as long as the backlog took. So it lasts until the frontier is within a second of that region.

**Left open.** A shard that has stopped in a region of which most machines are heard also strands writes. Those tokens wait and get `BEHIND` as before.

## Cutting to what the region has confirmed

Cutting to the node's own frontier [took reads backward](bugs/V10-partial-read-went-backward.md), and the rule of one second [left out new writes](bugs/V11-partial-skipped-a-new-write.md).
The cut must include all that the client has seen here, and her token no longer says how much that is. These were weighed by reasoning.

| option | |
| --- | --- |
| Confirm only the key's shard. | A write would not depend on what she had read from other shards, so a third region could show it first. |
| Ask the aggregators for their frontier. | The one that knew most may be dead, and it takes a new message. |
| Trust the node's frontier once it has stood still for a while. | That is just what a laggard sees after a heal. |
| Take the least that any one shard has received. | It is a safe bound, but the frontier may never reach it. |
| **Ask every shard what it has shown, with a bare read.** | Chosen. Whatever a client has seen, some shard's log has applied. It needs no new message. |

A shard that has had no leader for longer than a failover is left out of the survey, or one stopped shard would end `PARTIAL` for all keys. That rests on time: news of the frontier that it
last used must have reached the asking node within those 750 ms, while the other shards were answering that node. The same goes for a shard of which all holders but one have been silent for twice as long.
Either counts only if nobody hears the silent holders, and the keys of such a shard are refused ([V41](bugs/V41-partial-beside-a-stopped-shard.md)).
