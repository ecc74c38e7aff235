# U3: A session's tokens, and a response's cookies, had no bound

**Found by** an independent test of the clients, on real processes.

**How it showed.** A page read 150 listings at once and stopped at the first that was missing. Its response set 150 cookies. And 8,000 writes at once left a TypeScript session with over 3,000 tokens, which got `BADTOKEN` elsewhere.

**Cause.** Each concurrent reply added a token, and only a node could merge them. The response could leave before that merge, a cancelled context stopped it, and it gave up after a second.

**Fix.** A merge takes the latest timestamp of each region, and clients can read those. So of any number of tokens, three name all that the rest do, and three more do so for the set-aside ones.
A session drops the others as replies arrive, with no node. It does that only among tokens that nodes gave it, since a forged one could displace a good one.
A response does the same, separately, to the tokens that its handler gathered, if there are over eight. If those are too many and cannot be read, or the handler overflowed its session,
it sets the cookie `overflow`, so that the next request fails once. An overflow used to drop even the request's own writes in silence.

| option | verdict |
| --- | --- |
| Merge under a context that cannot be cancelled, and for longer | The bound would still need a node, and Node.js cannot make a response wait |
| Drop a token only if one other covers it | With three regions, any number of tokens can each be ahead of the others somewhere |

**The fix dropped a user's own write after a strike.** A test of the fix found it. A token's era is kept in the top byte of each time, and only some shards' tokens have one. The clients compared whole times,
so any token with an era beat every token without. They now compare times without that byte, and also keep the token with the latest era, as a node's merge does.

**It could drop the token of a lost write.** A node's merge keeps an earlier time if it names a write that was lost, and a client cannot know that. A session held tokens from both sides of a loss if one call was answered before it,
and a concurrent one was retried until after it, with the tokens that it had begun with. A retry now also carries those that the session has been given since, so a node refuses it as it would any later call. The shared case `retry's tokens` shows that, with scripted nodes.

**What stays,** from reading the code. The middleware still covers tokens from both sides if a region goes back to snapshots within one handler that gathers over eight from services, or within 30 s of five overlapping responses to one browser.
So does a session if a single attempt outlasts the loss, at a node that does not hold the shard.

**Tests.** The shared cases `burst`, `relayed` and `eras` in `test/clients`.

**Cost.** Nothing is decoded until a session has seven tokens. The node's merge stays, for tokens from outside and those of a later form.
