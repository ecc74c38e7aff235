# F36r: `MOVED` reverses the writes of a pipeline that comes in late parts (open)

**Found by** reasoning about the fix for [F36](F36-moved-reordered-a-pipeline.md).

A client that takes over a second to send a pipeline, while the node heals, has the first part resent and the last run. If it has not paused, it gets `NOQUORUM` for the part between.
`TestThePartOfAPipelineThatComesLateOvertakesNothing` shows it, and is expected to fail. It has not been seen with a library.

No rule without a timer closes it. Two clients send `SET k first`, and some time after its `MOVED` send `SET k second`. One is a client of one node, which has read the reply and must be served.
The other is a cluster client, which has not and must be refused. The node gets the same bytes at the same times from both.

| rule with no timer | why not |
| --- | --- |
| Refuse for good, or until `RESET` | A client of one node would never be served again, and no library sends `RESET` |
| Close the connection when the node is back | A library reconnects with no token, so a session would lose its past. With its defaults it also resends the whole pipeline, and counts the start of it twice |
| Say `MOVED` only after `READONLY`, and then for good | node-redis never sends that, nor do the others by default, so they would stay at an isolated node (P83) |
