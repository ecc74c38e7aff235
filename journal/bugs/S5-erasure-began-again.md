# S5: A round of erasure began again at each restart, and waited for replies that held no value

**Found by** reading, and by an independent test in which `erase` still waited for `ONCE` replies after 43 minutes, with an idle shard and frequent restarts.

**Causes.**

- A round was kept only in memory. After a restart it waited for the newest replies, for up to 40 more minutes, and rewrote every table again. The command also ordered a new round of a node that had finished.
- A ledger ages by its log's entries, and a quiet log got one every 150 s. The time since the last was lost with each leader, so under leaders that lasted less it never aged.
- Any string in a reply counted as a value, and so did the id that `XADD` returns. Two bytes of a row's timestamp or digest could also pass for a script's status.

**Fix.** `erased.json` keeps the round's time, the generations that it waits for, and the tables that it has rewritten. Each is named by something that changes if rows come from
elsewhere, so a stale one is ignored. The command follows a round over a restart. A quiet log gets an entry every 5 s while its ledger quotes a value.
An entry id that is the write's own millisecond is no quote. Taking every string of that shape for one would have been simpler, but would miss a stored id that `GETDEL` returns.

**Left.** The agreed ledger's rows have no timestamp. So an `XADD`'s reply there still counts after a restart, or if a strong request has copied it. A table that was half rewritten begins again, and so does Pebble.

**Tests.** `TestAnErasureGoesOnWhereARestartLeftIt`, `TestARestartedNodeGoesOnWithItsRoundOfErasure`, `TestAPurgeGoesOnWithTheTablesThatARestartLeft`,
`TestAQuietShardForgetsRepliesThoughItsLeadersRestart` and `TestAnErasureDoesNotWaitForTheRepliesOfXADD`.

**Cost.** One small entry every 5 s in a quiet log, for 40 minutes after such a reply. It needs no version, and the earlier release ignores the new part of the file.
