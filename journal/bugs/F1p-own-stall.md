# F1p: A region that woke from a pause destroyed keys that another had extended

**Found by** an independent stress test on real processes. 18d0064d has it.

**How it showed.** The three nodes of `us` were paused for 2 s, and meanwhile `ap` gave 120 hashes ten more minutes. An `HSET` of each
waited at `us`. When `us` woke, 88 of the hashes lost their old field.

**Cause.** A write that fills an expired key waits for the regions in reach, and a region is out of reach after 1 s of silence
([F1](F1-extended-key-destroyed.md)). A node that woke with no frame from `ap` waiting took its own pause for that silence.

The same mistake had two more forms. A node with a stopped lane drops every frame, and its other lanes counted that as silence.
And a region whose disks hang commits nothing of the other regions' streams, which then seemed to stand still. The usual patience of 4 s
hides that, because such a log loses its leader after about 3.5 s. The 1.5 s that follow a cut do not, and the simulator lost the hashes there.

| option | verdict |
| --- | --- |
| Take the length of the stall off each silence | After a cut of 0.9 s and a pause, the node would listen for only 0.1 s, before any connection is back. |
| Start every wait again at each stall | A machine that stalls once a minute would never get to the end of a long wait, such as the one for a dead machine. |
| For 5 s after a stall, count every wait from the stall | Built. The short waits start again in full, and the long ones are put off by 5 s at most. |

**Fix.** A lane that is 250 ms late for its turn, or whose node is dropping frames, tells its clock. `Clock.Waited` and `Peers.WaitedFor` allow for that.
They now time every wait that ends in going on without another node:

- destroying an expired key, and sweeping a gap without the strong log;
- trimming a backlog that a region lacks, purging without a region, excusing a gap, and giving up a leap of the frontier;
- recovering a log without its absent members or former holders, taking a member's vote, and reporting a machine as dead;
- deciding the time after an outage without the remaining nodes.

A stream also does not count as standing still while the regional log waits for a stalled disk (`Group.AwaitsDisks`).

Plain silence is kept where it is the cautious figure. A node that wakes must assume that the others have given it up (`CastAway`), and a lease runs out in a pause too.

**Cost.** In a real cut, a node that stalls makes writes to expired keys wait for one more second. Strong requests there wait for up to that second before they are refused.

**Tests.** `TestARegionThatStallsDestroysNoKeyThatWasExtendedMeanwhile` failed before the fix with paused processes and with stuck disks. With a stopped lane it
passed even then, because the election that follows gives the frames time to come. On real processes, all 720 hashes of six rounds kept their fields.
