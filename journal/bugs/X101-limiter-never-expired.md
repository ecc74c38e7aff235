# X101: A rate limiter's count never expires

This is what leases have left of [F5v](F5v-cancelled-into-no-deadline.md). It is open: a fix was built, and taken out again.

**Found by** a stress test. It was then listed as an assumption, which an independent reading of the promises disputed.

**How it showed.** `ap` answers 1 to `INCR`, and its client sends `PEXPIRE`. `us` has the first and not yet the second, and answers 2 to an `INCR` after the deadline. Its client sets no TTL, so the count stays for good.

**Why a fix was tried.** The argument against one said that the same commands are also a counter that expired and was begun again. They are not: that `INCR` would have answered 1. No single server answers 2 to an increment that then outlasts the key's TTL.

**The design**, which is kept as [a patch](X101-window.patch). A TTL that a count gets within a second of its first increment is its window. A log whose increments found that count, and then outlived the window unawares, gives them the window's length from when it finds out.
It does so with its next increment, or by a write of its own.

| option | what became of it |
| --- | --- |
| Any late addition takes the TTL's length, from its own time. | Not built. All that a region added to a cart in a long cut would be gone at the heal, though the manual says that it stays. |
| The region sends the `PEXPIRE` that the client did not. | Not built. That is a choice, so it would outrank a `PERSIST` or a `SET` that is on its way. |
| Any increment that found the key there has joined it. | Built first. The judge found one that had found a `SET` with no TTL, and one beside another log's new count, and both expired. |
| The log's own lease, only if all that is shown has joined a count. | Built, and lost. |

**Why it lost.** An independent test of expiry found two ways in which it destroyed acknowledged increments, on real processes.

- The strong log makes no correction, so its late increment lasted, and the window stood for ever. Every later increment of a region then got the window's length, and vanished from a count whose `TTL` said -1. That took no fault.
- The lease named no choice, so no ruling could withdraw it. A TTL that a `DEL` had removed in time still took another region's increments, if the TTL reached that region before the `DEL` did.

The first could be mended by itself. The second is in the design: a region cannot know that a window was not removed until it has heard from all the others, and the lease may run out before then.
The judge of the random histories had missed both, since it had been given an excuse for whatever a window took. That excuse is gone too. A limiter that lasts too long is less bad than a lost increment.

**What is left to try.** A lease that names its window, so that a ruling which finds the window replaced makes it endless again.

**Tests.** `TestARateLimiterWithABriefWindowKeepsItsDeadline` is expected to fail. `TestAnIncrementBesideALastingTotalLasts` and `TestATTLThatADELRemovedInTimeTakesNoIncrement` fail with the patch.
