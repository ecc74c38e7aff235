# L18d: A strong write came back from a stream without its id

**Found by** a developer, with the simulator's seeds or storms.

**How it showed.** Once storms repeated strong increments, 2 of 300 with `old,two,repeats` counted one twice. A region had the write's publication, and was still behind in the strong log, when the other two lost their disks.
The log went on without the entry. An offer then brought the write back, and so did its repeat.

**Cause.** The mirror of [L18c](L18c-agreed-without-ids.md): a publication carries cells, and the id was only in the strong log.

**Fix.** For one window after a bootstrap that may have lost entries, the agreed state watches for such writes (`agreed/orphans.go`).

- An offer that brings a strong write which the state lacks marks its key. A write with an unknown id then does nothing there, and gets `UNKNOWN`, until that window ends.
- The repeat could overtake the offer. So a strong write with an id waits until its region hides no [lost](L18e-hidden-but-not-lost.md) write to the key from before the bootstrap,
  and shows all that is left of the stream of each region that has been recovering (`replica/orphans.go`). A node is not ready until the second holds.
- An operation that was submitted before its node knew of the bootstrap is refused, and made again.

**Test.** `TestAStrongWriteThatSurvivesOnlyInAStreamIsNotAppliedAgain`, with three mutants that start with `strong-orphan-`. With both fixes, storms 201 to 400 with `old,two,repeats` passed at b1a1cf9.
The two seeds that had failed are among them, but other changes have altered their schedules.

**Cost.** Eight bytes in each strong write with an id, and three fields in the agreed header. A marked key takes no strong write with a new id for up to 20 minutes, in any region.
After a strong log has been bootstrapped with no proof, as when all regions lose power, its writes with ids wait for each region that has begun to recover. If one gets stuck there, that lasts up to 20 minutes.

**What was left.** A strong log that restarted with nothing at all did not wait, and "before the bootstrap" was judged by timestamps. [L18g](L18g-overtaken-in-a-stream.md) has since replaced the wait with one that has neither fault.
