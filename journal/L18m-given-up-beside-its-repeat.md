# L18m: A write that was given up counts beside its repeat (open)

**How it shows.** Storm 42073 of a844c18 with `old,two,small,aimed,repeats,skew` counted an increment twice. Its region had recovered without it, its repeat had made it anew, and a strong request had seen that.
Then every region went back to before the recovery, one of them to disks with the first attempt. The strong log kept the repeat, since it had caught up on one region's disks before the others went.

**Cause.** Only [the streams' lineages](L1a-streams-given-up.md) say what a recovery gave up, and none was left. The strong log knows that the epoch was fenced, but not where it ended.

**Why it is not mended.** No fix was tried. One would put each recovery's ending in the strong log, and have a region that reconciles compare with that too. It could then only wait, as in [A6a](A6a-half-given-up.md),
since no region need have a table with just the writes that were kept.

**Test.** `TestAWriteThatWasGivenUpDoesNotCountBesideItsRepeat`, which is expected to fail.
