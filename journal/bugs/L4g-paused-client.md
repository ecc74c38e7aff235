# L4g: A Go client that was paused sent an acknowledged write again when it woke

**Found by** a tester of the clients, on real processes.

**How it showed.** A write's first attempt queued for a connection that was still being dialled, and a second attempt was acknowledged by another node. The client's process was then stopped.
When it woke, the dial ended, and the first attempt was sent. After a pause of 33 minutes, 13 to 16 of 160 counts were 2, in three runs of four.

**Cause.** Nothing looked at an attempt's age between the call and the socket, and [no node can see](L4-late-attempt.md) that wait.

**Fix.** A connection is given up rather than send an attempt whose call's deadline passed over ten seconds ago. It looks before each 64 KiB that it writes. A call makes no such attempt either.
Both go by the monotonic clock and by the wall clock, since a machine that is suspended stops the first. A wrong wall clock can only make a call fail.

**What is left.** A process that stops between that look and the end of that one write still sends it when it wakes, unless its other timers close the connection first. To end that, every request would have to carry a time that the node had given out, which the protocol has no place for.

**Test.** `TestAnAttemptThatWaitedInAPausedClientIsNotSent`, with the mutant `late-in-client`. In three runs of the tester's script with a pause of 41 minutes, by when the ids had been forgotten, the node got no write when the ten clients woke.

**Cost.** Two readings of the clock for each write to a socket. If the wall clock is set forward by more than a call's timeout and ten seconds, the calls that are then under way can fail, writes with `UNKNOWN`.
