# L18c: The agreed state gives a write back without its id (open)

**How it shows.** A causal increment with a `ONCE` id is seen by a strong request, and so is merged into the agreed state. Two regions then lose their disks, while the third has the
strong log but not yet the write's stream. The sweep publishes the key again, and the repeat counts a second time. Storms with repeats found it, in 5 of 40 with `old,two`.

**Cause.** An offer carries cells, and no receipts.

**Why it is not mended.** These were worked through, and none was built.

- An offer could carry its writes' receipts. But a cell does not say which writes are in it, and a hot key has millions of ids in a window, so a strong request would have no bound.
- Only the receipts of writes that some region lacks would be few. But regions can lose their disks in turn, and the strong log refills before they do.
- A key could refuse unknown ids for a window once a sweep has given it back a weaker write. The Go client gives every write an id, so a count that sells would stop
  for 18 minutes, and every write with an id on the shard would have to wait for the sweep.
- The write cannot be dropped, since a strong request has seen it.

**Test.** `TestAWriteThatSurvivesOnlyInTheAgreedStateKeepsItsID`, which is expected to fail. Storms with `repeats` therefore send no strong request to a count.
