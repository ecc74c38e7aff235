# F36: `MOVED` reversed two writes of one pipeline

**Found by** an independent test of the clients, on real processes.

**How it showed.** A node was isolated for 4.5 s under redis-py's cluster client. The pipeline `SET k first; GET user; GET cart; SET k second`
got `OK` twice, and left `first`, in 30 of 30 tries.

**Cause.** Each refusal became `MOVED` by itself, as its reply was written. The commands behind the first `SET` waited, and succeeded after
the heal. The library then resent only the first. Redis has no such gap, since a slot that has moved does not come back within a pipeline.

**Fix.** The session decides on `MOVED` before its next command starts, and begins a detour (`server/detour.go`). A bare command that
arrives within a second of the connection's latest `MOVED` is refused without starting: with `MOVED` while the node is out of service, and otherwise
with `NOQUORUM`. The second starts when the socket has taken the reply, and a command's time in the socket counts, so backlogs either way are covered.
Eventual reads still run, since they may be old anyway. A refusal within a chain whose links have run keeps its own class.

| option | verdict |
| --- | --- |
| Divert only the commands that have been read | Reasoned. A large pipeline comes in parts, and the first refusal can leave before the second part comes |
| Keep the refusal's class if anything is behind it | Reasoned. It has the same gap, and a busy shared connection might never be told to leave |
| Give `MOVED` to everything for one second from the first | Built first. The end of that second parted a busy connection's commands as the heal had: the last to be diverted was resent, and the next ran |
| Give `MOVED` to everything, and let each prolong the detour | Reasoned. A client of one node that keeps trying would never be served |

**The same mistake elsewhere.** `MOVED` is the only reply of a node on which the four libraries resend. It never says `ASK`, `TRYAGAIN`, `CLUSTERDOWN`, `LOADING`, `READONLY` or `MASTERDOWN`.
go-redis also repeats after `ERR max number of clients reached`, but a node words that as `OVERLOADED`, and has run nothing on that connection.
Requests that name a level have no order to keep. Resending after a broken connection is [F20](F20-stock-libraries.md).

**Tests.** `TestNothingOvertakesACommandThatGotMoved`, `TestADetourOutlastsTheFaultAndThenEnds`, `TestEachMovedProlongsADetour` and `TestARefusalIsNotMovedOnceItsLinksHaveRun`.
`TestAnIsolatedNodeRedirectsOnlyWhatWasNotApplied` relied on commands running behind a `MOVED`, and now gives each its own connection.

The first case now leaves `second` in 30 of 30. Pipelines of 3,000 commands, and of 12 MB, are more than a node reads at once, and got `MOVED` to their ends in 8 of 8. Before the fix, all 8 ran their tails.

**Cost.** A connection that stays may be refused for a second after its node is back in service. Until then, one that keeps trying gets only its eventual reads answered.
A healthy node makes a few more comparisons for each bare command.

The one second left a gap. Since [F36r](F36r-pipeline-that-comes-late.md), a detour lasts as long as its connection.
