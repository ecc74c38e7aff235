# X101: A rate limiter's count never expired

This is what leases had left of [F5v](F5v-cancelled-into-no-deadline.md).

**Found by** a stress test. It was then listed as an assumption, which an independent reading of the promises disputed.

**How it showed.** `ap` answers 1 to `INCR`, and its client sends `PEXPIRE`. `us` has the first and not yet the second, and answers 2 to an `INCR` after the deadline. Its client sets no TTL, so the count stays for good.

**Why the argument was wrong.** It said that the same commands are also a counter that expired and was begun again. They are not: that `INCR` would have answered 1. No single server answers 2 to an increment that then outlasts the key's TTL.

**Fix** (version 6). A TTL that a count gets within a second of its first increment is its window. A log whose increments found that count, and then outlived the window unawares, gives them the window's length from when it finds out.
It does so with its next increment, or by a write of its own. The rules are in `cell/window.go`.

| option | what became of it |
| --- | --- |
| Any late addition takes the TTL's length, from its own time. | Not built. All that a region added to a cart in a long cut would be gone at the heal, though the manual says that it stays. |
| The region sends the `PEXPIRE` that the client did not. | Not built. That is a choice, so it would outrank a `PERSIST` or a `SET` that is on its way. |
| Any increment that found the key there has joined it. | Built first. The judge found one that had found a `SET` with no TTL, and one beside another log's new count, and both expired. |
| The log's own lease, only if all that is shown has joined a count. | Chosen. |

**What stays.** A late addition to a collection, to a value, or to a count that was older than a second keeps no TTL, as the table of results says. A strong log acts only at its next increment, and so does a region that gets the TTL in a span.
A count that had no TTL and was deleted some seconds before it was made again counts as old, until its tombstone is collected. In a model with marks between the hits, a window of 20 ms can count 3 more than three windows' hits, with or without this fix.

**Cost.** One bit in a tally and one in a choice, and one more write for each such race. An increment that was told of no TTL can now get one.

**Tests.** `TestARateLimiterWithABriefWindowKeepsItsDeadline`, `TestARateLimiterWhoseTTLWasCutOffGetsOneMoreWindow`, `TestALimiterIsNeverLeftWithNoTTL` and `TestNoOtherIncrementIsGivenAWindow`.
