# F53: A blocked follower was refused a cursor that was still good

Seed 9200015 of the simulator found it, as "XFOLLOW refused a cursor that no loss has touched".
Seeds have shifted since, so `TestAFollowerThatWaitsAtTheStartCannotLoseItsPlace` shows it.

## Cause

`BLOCK` is a loop around an ordinary read. After each empty reply, `blockedRead.answered` replaces the request's cursor
with the reply's. That cursor rests on the key's writes, but the client has never seen it.

In the seed, a follower sent `0` and waited. Its cursor was moved to one that reached into a struck region's stream.
That region's purge then ended the epoch short of that reach. The next attempt rightly refused the moved cursor, and the
refusal went to a client that had sent `0`. The oracle is right to forbid that, since nothing can lie behind `0`.

## Fix

The node keeps the cursor that the client sent. If a later attempt gets `LOSTPLACE`, it reads once more from that one, and goes on from that answer.
Every reply in between was empty, so nothing can be given twice. The reply that was kept for the end of the wait is dropped too, since it has the lost cursor.
