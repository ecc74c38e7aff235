# A66: a restore did not end beside a move that waits

**Found by** a tester who once saw such a restore wait for over 100 s, and then shown on real processes.

**How it showed.** `us-1` had been down for 17 s when `us-2` was drained. `restore --stopped us-1` wrote everything, and then waited for `us-3` and `us-4` until it was interrupted. The nodes that were asked had every key.

**Cause.** A restore [waits for every running node that believes it holds a shard](L5-restore-straggler.md). A move gives its newcomer no vote while another of the shard's machines is away, and without one it gets no log, so it could confirm nothing.

| option | verdict |
| --- | --- |
| Excuse a replica that has no vote | One that has not heard of its vote looks the same. It can catch up to a point before the restored keys, and deny them. The mutant `restore-abstains` does just that |
| Ask the leader who has a vote | A new question, whose answer is old as soon as it is given |
| The replica promises to serve nothing until it shows the restored writes (chosen) | It needs nobody's word. Its node passes requests on meanwhile, as before |

**Fix.** Any replica that has not caught up gives that promise (`SettleOrAbstain`), so one that is fetching a snapshot or sits out for want of room holds up no restore either.
The promise is in memory. A later process catches up with a leader, whose log already has the restore.

**Tests.** `TestANewcomerWhoseMoveWaitsConfirmsARestore`, `TestAReplicaThatConfirmedARestoreFromOutsideItsLogDeniesNoKey`, and on real processes `TestARestoreEndsBesideAMoveThatWaits`.

**Cost.** One byte in the tool's messages, which earlier nodes ignore. `Serving` compares three more words.
