# A69: After a minute, a client that waited for every reply was refused its writes with ids

**Found by** a tester of the clients, on real processes. The fix of [L4c](L4c-behind-others.md) had caused it.

**How it showed.** A client sent a pipeline of 20 KB, read all the replies, and sent the next. From about 69 s on, the write with an id in each got `OVERLOADED`, for having waited too long. It had waited 0.15 s.

**Cause.** A sender counted as caught up with only after a burst of under 16 KiB, since a larger one might have filled its window. So the times that its batches took were added up.

**Fix.** It is also caught up with when the node finds its socket empty at the end of a whole request.
The first form of this took a sleep of the reader for that. But it sleeps after every short read, and a tester had a write started that had waited 70 s in the socket.

**Test.** `TestInputIsNewOnceItsSenderHasPausedBetweenRequests`, with the mutant `late-between-requests`. With the fix, the tester's script had none of 196 batches refused.

**Cost.** A sender that has a backlog of its own is taken to have none if the node empties its socket just at the end of a request. That wait is on the client's side, which no node could be sure to see.
The wait in the node's own socket is counted as before. Off Linux the node cannot look, and the bug stays.
