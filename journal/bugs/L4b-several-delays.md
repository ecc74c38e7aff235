# L4b: a last repeat met several delays in a row

**Found by** a developer who was making or attacking a related fix.

**How it showed.** In a script, a repeat waited 115 s in a frozen node's socket and then 115 s in a frame. An id outlasted its fifteen minutes by three, so a `DECR` counted twice.

**Cause.** [L4](L4-late-attempt.md) bounded each place at two minutes, and kept ids long enough for one of them.

**Fix.** Only the first wait, which no node can measure, keeps the two minutes. Once a node has started a request, it is dropped after 15 s in any one place (`peers.LongestStep`):
past its deadline, in an outbox, in a frame, or in a leader's inbox. There are seven such places, and `node.LongestAttempt` adds them all up. Ids are kept for 20 minutes, and a test holds the two together.

**What is left,** by reasoning. A command of over 2 MiB that has begun to go in pieces was not dropped, which is [L4f](L4f-between-two-pieces.md). A process that stood still again and again while it waited on a socket was counted once.
[K19](K19-late-attempts.md) has mended that: input is as old as the last poll before it, however many stalls lie between.

**Tests.** `TestALastRepeatThatMeetsSeveralDelaysIsNotApplied`, `TestARepeatThatALeaderHeldThroughAPauseIsNotApplied` and `TestAMessageThatWaitedInAProcessThatStoodStillIsNotSent`.
The mutants are `late-frame`, `late-submission`, `late-inbox` and `late-outbox`. `TestOnceLastsFifteenMinutes` now waits 45 minutes in all for an id to be forgotten, not 41.

**Cost.** A ninth more `ONCE` records. No request is forwarded or proposed over a link whose round trip is more than 15 s.
