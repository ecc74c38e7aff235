# F5v: A key that both sides left to expire never does

From version 5, [leases](../leases.md) end this. The rest of this page is about the rules before them.

**Found by** an independent test of the core, and then shown in the simulator.

**How it shows.** A session has 15 s. In a cut, `us` shortens that to 1 s, and 2 s later `ap` adds to it. After the heal it has no deadline.

**Cause.** The later deadline replaced the longer one, and the write then cancelled it, as it must.

**Tried, and undone.** The write's [binding](F5-lives-of-a-key.md) has the longer deadline, so whoever cleared the cancelled one put that back.
The session then expired, but the change loses writes:

- Let `us` set 30 s, then `PERSIST`, then set 1 s. `ap` has only the first, and `eu` the first two. Both write after that second. A log that has
  all but `eu`'s write cannot tell this from the history above, since only the latest deadline is kept. It puts back the 30 s, which then take
  a write that `eu` made to a key with no lifetime (`TestACancelledDeadlineDoesNotBringBackOneThatWasRemoved`).
- In 98 of 100,000 seeds of the property test, copies disagreed. In the one that was read, every region showed the key with no lifetime,
  and it vanished when its keeper put back a deadline that had passed.

**Not built.** Only the keeper knows of every write that outlived the deadline. But any write that comes before it must choose without knowing,
so a key in use would still last for ever. To work the deadline out in each merge would make copies differ, since a span may skip a binding.

**Why it stays.** The result follows from two documented rules: the later deadline wins, and a write after it cancels it. Programs may rely on
those, and a key that lasts too long is a smaller harm than a lost write.

**Test.** `TestAKeyThatBothSidesOfACutLeftToExpireDoes` is expected to fail.

**With no cut.** A stress test saw the usual rate limiter (`INCR`, then `PEXPIRE` if that gave 1) lose a window of 50 ms for good. One region makes the key and gives it the deadline.
Another has the first write but not yet the second, so its `INCR` gives 2 and it sets no TTL. If that comes after the deadline, it cancels it by the same rule.
That takes a window shorter than the time that a write needs to show elsewhere. `TestARateLimiterWithABriefWindowKeepsItsDeadline` shows it.
