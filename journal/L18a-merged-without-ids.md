# L18a: A merge that is given up leaves writes without their ids (open)

**How it shows.** It was found by reasoning about the fix of [L18](L18-ids-lost-with-a-shard.md), and is shown on the state machine alone, not on a cluster.
A region that cannot copy a table afresh merges its rows, and keeps those that it has if the source is lost. The ids were to come after them.
If the writes' origin and the other region both lose their disks just then, those rows are the only copy, and a repeat takes effect again.

**Why it is not mended.** These were worked through, and none was built.

- Ids before the rows would answer for writes that never came, which is worse.
- A key's ids cannot go in one page with its row, since a hot key has millions.
- Ids could be staged first, and those of the keys that had come be moved over when the merge is given up. That is the sound way, but it is a second
  copy within the first, which must be bounded, survive restarts and hold up whoever copies this region.
- Refusing writes with ids for a window afterwards would stop every write of the Go client on the shard, nearly always for nothing.

**Test.** `TestAMergeThatIsGivenUpLeavesNoWriteWithoutItsID`, which is expected to fail.
