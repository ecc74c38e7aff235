# A8b: a page of a copy was applied in one turn

**Found by** the independent tester who ran the standing check.

**How it showed.** In the scenario `backlog` on a saturated machine, a node stalled for up to 2.6 s as its region began to copy tables (seed 169220), and five strong writes ended `UNKNOWN` (seed 116968).

**Cause, as far as it was traced.** Six more runs of those seeds on a busy machine all passed. They used a build that recorded the stack of any turn over 300 ms, and there were three.
The two longest, of 624 and 407 ms, were importing a copy's rows, in one case reading the disk for a row. The third, of 352 ms, was revealing.
A page is 1 MiB, which is ten thousand small rows or more. It was one command, the limit on an entry's effort allowed all of it, and every shard that is copying could apply one in the same turn.
That this also caused the two failures was inferred. The second came back, and had [another cause](A8b-handed-home-too-soon.md).

**Fix.** The leader commits a page in parts of 1,024 rows, each after the last (`inParts` in `stream/repair.go`). To the machine they are the pages of a source that sends smaller ones, so no command has changed.
The pages of `ONCE` ids that precede a merge are still applied whole.

**Test.** `TestACopyIsAppliedAFewRowsAtATime`, in which 10,000 rows were applied at once without the fix. 300 seeds passed with parts of three rows.

**Runs after this fix alone.** `backlog` passed in four whole checks, at f36b9a3, 361a54c, 63b360f and 87e8d55. At 9f48fb4 it ran three times with each of the two seeds,
waiting for a core 65 to 78% of the time. Five passed, and one failed by another bug, A64. No reply was late in those six, but strong writes still ended `UNKNOWN` at heals, and in the next whole check enough did to fail it.

**Cost.** A page of small rows takes ten or more commits in its region, where it took one, so such a copy is slower, most of all where commits are slow. That was not measured.
