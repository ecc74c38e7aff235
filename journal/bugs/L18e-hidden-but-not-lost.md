# L18e: A hidden write that nobody had lost stopped its key's checkouts

**Found by** a developer who was making or attacking a related fix.

**How it showed.** The Go client gives every write an id, and most scripts give none. So 46 scripts of recoveries were run with an id on every write, and one failed.
`ap` was cut off, and `us` lost power and was trusted. `eu`, which had no fault, then refused strong writes to a key that `ap` had written just before the cut.

**Cause.** [The fix of L18d](L18d-strong-write-without-id.md) had a strong write with an id wait for any hidden write to its key from before the bootstrap. In a cut that stays hidden, so the wait was the whole 20 minutes.

**Fix.** It waits only for one that holds a strong write which the agreed state lacks, by the same test that marks a key.

**Tests.** `TestAHealthyRegionKeepsServingWhenAnotherIsTrustedInACut` now ends with such a write. `TestARepeatDoesNotOvertakeAStrongWriteThatIsHidden`, with the mutant `strong-orphan-hidden`, shows that the wait is still made when it must be.

**Cost.** In those 20 minutes a strong write with an id may decode 16 KiB of hidden writes. Past that, or past 1,024 hidden writes from before the bootstrap, it waits as before.
