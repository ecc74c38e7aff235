# P28: Pipelined bare commands each waited a whole timeout for the same token

**Found by** an independent test on real processes.

**How it showed.** With a `SESSION` token from across a cut, the last of 15 pipelined `GET`s got `BEHIND` after 30 s.

**Cause.** A bare command's 2 s begin at its turn, and all of them wait for the connection's one token.

**Fix.** When one gets `BEHIND` after over half of its time, those that were held meanwhile count their time from their arrival, and get the same refusal if it is up.

To count from arrival always would fail a healthy pipeline of 30 strong writes. To do so after any failure would let one stopped shard refuse the writes to all the others.
So waits that end in `NOQUORUM` can still add up, and the manual now says when a bare command's time begins.

**Cost.** A `BEHIND` that was slow to come, but was only for one shard, also refuses the commands that had waited 2 s behind it.

**Test.** `TestBareCommandsDoNotEachWaitOutTheSameToken`.

**A fault in the first fix,** found by an independent test of it. The wait was also charged to a token from `SESSION REPLACE` or `RESET`,
which now clear it (`TestATokenThatReplacesAnotherTakesNoneOfItsWait`).
