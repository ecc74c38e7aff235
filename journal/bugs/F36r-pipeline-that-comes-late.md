# F36r: `MOVED` reverses the writes of a pipeline that comes in late parts

**Found by** reasoning about the fix for [F36](F36-moved-reordered-a-pipeline.md).

A client that takes over a second to send a pipeline, while the node heals, has the first part resent and the last run. If it has not paused, it gets `NOQUORUM` for the part between.
`TestThePartOfAPipelineThatComesLateOvertakesNothing` showed it. It has not been seen with a library.

At first no rule without a timer seemed to close it. Two clients send `SET k first`, and some time after its `MOVED` send `SET k second`. One is a client of one node, which has read the reply and must be served.
The other is a cluster client, which has not and must be refused. The node gets the same bytes at the same times from both.

| rule with no timer | why not |
| --- | --- |
| Refuse for good, or until `RESET` | A client of one node would never be served again, and no library sends `RESET` |
| Close the connection when the node is back | A library reconnects with no token, so a session would lose its past. With its defaults it also resends the whole pipeline, and counts the start of it twice |
| Say `MOVED` only after `READONLY`, and then for good | node-redis never sends that, nor do the others by default, so they would stay at an isolated node (P83) |

## The fix

The second rule was taken after all, because both objections to it were weak. A plain client loses its session's token at any restart
of its node, and its bare reads still see all that the region has. A library that resends with its defaults does so after any broken connection.

A detour now lasts as long as its connection. The timer decides only when to hang up, so no timing can reorder two writes.

- A command that comes over a second after the last `MOVED`, with the node back in service, gets `NOQUORUM`. The node answers the rest of the
  input that it has in hand, and then hangs up. To hang up at once would leave those commands in doubt.
- A connection that is unused by then is closed without waiting for a command. A cluster client that had left the node would otherwise
  return, perhaps hours later, to a pool in which every connection refused it once.

The tests are `TestThePartOfAPipelineThatComesLateOvertakesNothing`, `TestADetourOutlastsTheFaultAndEndsWithItsConnection` and
`TestAnUnusedConnectionThatGotMovedIsClosedOnceItsNodeIsBack`. The mutant is `moved-detour-lasts`.
