# F7a: A causal MGET showed values after their deadlines

**Found by** an independent test of the fix of [F7](F7-overdue-reads.md), on real processes.

**How it showed.** One region kept setting eight keys for 5 ms, and another had 200 ms of lag. There, 159 of 3,646 `MGET`s showed a value
over 150 ms after its deadline, the worst after a second. No `GET` did.

**Cause.** The last round reads a key as it was pinned, with the later writes that are in the snapshot's past. Only the current state was
settled. A write that arrived overdue was in that past, and its mark never was.

**Fix.** A pin notes up to when deadlines were overdue. A pinned state that is overdue by that reads as if it had been marked
(`evaluate.AsIfMarked`), and the token takes in the key's current state, which is settled.

- It is still a snapshot, since a mark depends only on its own key's writes.
- The time is the pin's, and not the last round's. Otherwise a lease that was renewed in time between the two would read as gone.
- The current state must have removed the value, or hold a write that beats a mark. So a slower clock elsewhere cannot show the value
  again, which was the objection to nil by the reader's clock in F7. If it does neither, the pin counts as lost.
- The pinned state now records that a write has outlived a deadline, as the table does. Without that the fix would hide a live key.

| option | what became of it |
| --- | --- |
| Count the pin as lost | Not built. While writes keep arriving late, every round can meet one. |
| Merge the real mark into the pinned state | Not built. A value that is replaced before it is marked never gets one. |
| Answer from the current state | Not built. It may depend on writes that the other keys' reads lack. |

**Cost.** Eight bytes for a pin, and a few comparisons in the last round. No format changes. An `MGET` pins again if a `DEL` outside its past
withdrew the overdue deadline and left a concurrent write, or if its replica may not mark yet.

**Tests.** `TestAnMGETShowsNoValueThatArrivedAfterItsDeadline` and `TestAPinFindsAKeyGoneOnlyIfItsTokenBearsThatOut`.
