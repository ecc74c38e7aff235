# C2b: a stand-in refused tokens that its own table had given out

**Found by** a developer who was making or attacking a related fix.

**How it showed.** By reading, and then in a test. No release had it: it came of [C2](C2-small-writes-large-values.md)'s fix.

**Cause.** A table that has revealed only part of what it admitted gives out tokens beyond its frontier. If a copy ended just then, the table stood in with that frontier,
and refused those tokens until the copy could serve. In a cut that is until the heal. The region's later writes depend on what was revealed, so their tokens would have been refused too.

**Fix.** The last page of a copy waits for a later entry while the table is still revealing.

**Test.** `TestAStandInAnswersTheTokensThatItsTableGaveOut`, which failed without the fix.

**Cost.** A copy ends only when an entry has revealed all that it admitted, so a drain of large values puts that off. The state's header has a vector less.
