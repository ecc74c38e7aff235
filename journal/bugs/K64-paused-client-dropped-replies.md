# K64: a Go client that had stood still dropped replies that had come

**Found by** one failure of `TestInACutCallsFailFastButAWriteInDoubtStaysSo` under the race detector. A review repeated it by stopping the test for 3.2 s.

**How it showed.** Writes that the nodes had refused ended as `UNKNOWN`, after their whole timeout.

**Cause.** A connection is given up after 3 s of silence. In Go, a read whose deadline has passed fails without a look at the socket, so the client took its own pause for the node's silence.
It then put every write on that connection in doubt, even those that it had not yet written.

**Fix.** The last second of the wait is always a read of its own, begun after any pause. An attempt counts as lost only if the writer had taken it.
The review also suggested a longer limit for that test. The test is unchanged, since it had found a fault of the client.

**Test.** `TestAPausedClientTakesTheReplyThatCameMeanwhile`. The same review found that the shared case `breakers` checked a failure's code only if there was one. It now demands that the first call fails.

**Cost.** An idle connection wakes every 2 s, and not every 3.
