# L4d: four waits of an attempt were not counted

**Found by** a developer who was making or attacking a related fix.

**How it showed.** An attack on [L4b](L4b-several-delays.md) and [L4c](L4c-behind-others.md), by reading. Each has a test that fails without its fix; only the first goes as far as a count that is wrong.

| an attempt waited | cause | fix | test, and mutant |
| --- | --- | --- | --- |
| for its token to become credible, through a pause | it then began anew, with a new deadline, so one more pause fitted in | it fails at its deadline | `TestARepeatThatWaitedForItsTokenThroughAPauseIsNotApplied`, `late-credence` |
| in a socket, while other connections made each round long | time within a read counted as waiting for the sender | all the time since the socket was last empty counts too | `TestInputThatWaitsForRoundsCountsAsOld`, `late-in-rounds` |
| to be accepted, while the process had no file descriptors | a connection's time began at its first read | it begins when accepting began to fail | `TestAWriteThatWaitedLongToBeAcceptedIsNotStarted`, `late-accept` |
| in the client's kernel, after the Go client had closed the connection | a close goes on sending what is queued | the client resets the connection | `TestAConnectionThatIsGivenUpSendsNothingMore`, `late-close` |

**What is left,** by reasoning. Off Linux a wait for a round still counts as a wait for the sender. The two cases that L4b lists are as they were.

**Cost.** None measured. A connection whose socket is never empty, and that is served less than about 16 MiB a minute, gets `OVERLOADED` for writes with ids, now also when the cause is other connections.
