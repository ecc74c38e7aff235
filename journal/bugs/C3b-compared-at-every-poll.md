# C3b: while a gap was open, each small request compared a whole cart

**Found by** a developer who was making or attacking a related fix.

**How it showed.** By reading, and then in the simulator. In a region that was cut off just after a recovery, 300 causal `HGET`s of a cart of 5,000 fields
allocated 83 GB and took 153 s of the core. Where the region lacked nothing, they allocated 335 MB.

**Cause.** A request whose token spans a gap is held up only if its key's agreed state has something that the region lacks. Finding that out walked
through both copies. It was done before the request was priced, and again at every poll while it waited.

**Fix.** A replica remembers the outcome for a large key, with both copies' digests. That the region lacked nothing holds until the agreed copy changes.
That it lacked something holds until either changes, and for eight times as long as the comparison took. One publication of such a key serves the requests that follow it.

**Test.** `TestAGapMakesNoSmallReadOfAWideHashCostly`, both of whose cases failed without the fix.
`TestARememberedComparisonHidesNoStrongWrite` checks what is remembered, with the mutants `gap-wide-key` and `gap-check-outdated`.

**Cost.** If another region's stream brings what was lacking, a request for the widest cart may wait up to about a second longer than it must.
