# L19: An eventual `SET` did not replace what its token named

**Found by** the review of 0b1e928.

**How it showed.** One client and no fault: `INCRBY k 10` in `us`, then an eventual `SET k 0` in `ap` with that token, and a causal `GET` gave 10.
After a cart or thread the `GET` gave `WRONGTYPE`. `DEL`, and `HSET` or `HDEL` of a field that had been incremented, did likewise.

**Cause.** An eventual write did not wait for its token, and these four reset only the increments and elements that their region has.

**Why the write cannot supersede those when they arrive.** That was the first choice, since it would need no wait. It was worked through and not built.

- Let `us` add 10, issue a token, and add 5; or add 7, issue a token, and add 8, at the same times. The tokens are the same, and so is every table, since a count keeps
  one running total for each region. A `SET k 0` with that token must leave 5 in one run and 8 in the other. Only the stream tells them apart, and a region that is
  cut off for long gets a table in its place. So an exact answer needs every increment kept for as long as a cut may last, with no bound
  (`TestATableCannotTellHowMuchOfACountATokenNames`).
- Resetting the whole total would lose acknowledged increments that the `SET` never saw, strong ones among them.
- The `SET`'s region could send a second write when the increments arrived. But the token does not name that one, so a causal read in another region could still give 10.
- The wait cannot be kept to counts. A token is three times, so the region cannot know whether it names an increment of a key that looks like a plain value, or is missing.

**Fix.** An eventual `SET`, `DEL`, `HSET` or `HDEL` waits for its token as a causal one does (`Request.NeedsPast`). Reads, increments and appends never wait.
The checker of histories now demands that such a write replaces what its token names, and allows it `BEHIND`, but only for a token from another region.

**Tests.** `TestAnEventualSetReplacesWhatItsTokenNames` and `TestEveryEventualWriteThatReplacesActsOnItsToken`.
`TestEventualWriteWaitsForItsTokenOnlyIfItReplaces` used to expect a `DEL` across a cut to succeed and spare the cart.

**Cost.** Those four writes wait for a fresh token from another region, and get `BEHIND` for one from the far side of a cut. They are refused wherever else a causal one
is, as while a region checks its strong writes after a recovery. With no token nothing changes. Their entry in the log is 24 bytes longer.
