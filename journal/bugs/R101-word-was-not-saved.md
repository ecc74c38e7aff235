# R101: A restart forgot the clock that came with `trust-disks`

**Found by** the developer of [the rule of witnesses](../counting-an-outage.md), and shown in the simulator.

**How it showed.** A word had ended a region's wait for the time. Its nodes then restarted, and refused writes again.

**Cause.** The operator's clock was only in memory.

**Fix.** From version 6, a node that is still unsure saves that clock with its own time, at once. A later process of the same boot adds its uptime. After another reboot there is another outage to count, so the word is dropped.

**Cost.** Nine bytes in one row, and one write to the log for each word.

**What stays.** A word from a slow clock still makes keys late, and stamps writes early. The word vouches for that clock, so this is part of [F4r](F4r-restart-on-fast-clocks.md).

**Test.** `TestAnOperatorsClockOutlastsARestartOfEveryNode`, with the mutant `stamp-word-saved`.
