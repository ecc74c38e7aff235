# F3: Eventual additions acted without their token

**Found by** an independent check of recorded histories, and an independent test of expiry.

**How it showed.** One client, always with its token. A count of 1000 that it had persisted became 1 by its own eventual `INCR`. A set
that it had found expired came back by its `SADD`. Its answer showed in a stream before the question.

**Cause.** Increments, `SADD` and `XADD` did not wait for their token. That was safe until they had deadlines and followers to meet.

**Fix.** Every write waits for its token. The log's command already said whether it has dependencies, so no version is needed.
A node also waits for a write that an earlier release has forwarded without waiting.

**Why no rule serves them across a cut.** These were worked through, and not built.

| option | what it gets wrong |
| --- | --- |
| Wait only if the key has a deadline here | The token may name a deadline, and its end, that this region has never heard of. A token is three times, and names no keys |
| Let the write carry its token, and have the merge end what had expired within that | The region's own increments from before the deadline are in one running total with the new one ([L19](L19-eventual-set.md)). It does nothing for followers |
| Acknowledge the write, and apply it once the token has come | The reply is a count or an id, which is not known until then. The queue has no bound |

**Cost.** Such a write gets `BEHIND` if its token is from across a cut, which widens [A17](A17-eventual-write-waits.md). A client that stays in its
region, or sends no token, is served as before. The log's entry is 24 bytes longer.

**Tests.** `TestAnEventualAdditionActsOnItsToken`. `TestAnEventualWriteWaitsOnlyForATokenFromAcrossACut` and the checker's rule for
`BEHIND` used to demand that these never wait. They now demand that only for a client that has stayed, and the checker holds the replies to their tokens.
Three scripts used such an increment only as a means (`TestTokenFromBothSidesOfACutIsBehindOnBoth`, and two in `credible_test.go`). They now use a read, send it after the heal, or expect the refusal.

**A fault in the first fix,** found by an independent test of an upgrade. A `SET` could now follow an eventual increment in one chain, and
288c6e3 dropped such a frame as malformed. Eventual chains are forwarded only from version 4 (`TestAnEventualChainIsForwardedOnlyFromTheFourthVersion`).
