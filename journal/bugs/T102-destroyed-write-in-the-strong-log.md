# T102: The simulator takes a write for destroyed though the strong log has it (open)

**Found by** seed 73156, which failed with "a destroyed write stays gone". The store was right: the write had been acknowledged, and it was kept.

**Cause.** `NoteDestruction` does not search the strong logs, since those take in a weaker write only once a second region has it. But `lose-eight` destroys two regions at once.
In that seed `ap` made the write, `us` received it, and a strong request merged it. The survivor in `eu` had that shard's stream only to half a second before the write, but its agreed state had the element. Both were printed just before the fault.

**Why it is open.** The world knows writes by their commands, and cannot tell which of them an agreed key includes. The fault could wait until every shard of the survivor has all the writes,
but no seed would then try a shard that the frontier has passed. Meanwhile such a run fails though it is right, and would pass if that write were lost.
