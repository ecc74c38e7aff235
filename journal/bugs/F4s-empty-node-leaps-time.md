# F4s: A node on an empty disk made the time leap

**Found by** an independent test of the fix of [F4r](F4r-restart-on-fast-clocks.md), on real processes.

**How it showed.** All wall clocks stepped ten minutes ahead. 14 s later all processes were killed and started together, some on empty
folders. 27 s into a strong lock of 300 s, a second client got it.

**Cause.** What the wall clocks had gained was known only to each node that had saved it. A node with nothing saved that heard all nine
clocks before any peer was sure believed them, and its timestamps took the others along. The simulator showed two more of the kind: a
machine that was off when the clocks stepped, and an empty node that had saved a time of which it was never sure.

**Fix** (version 4).

- An unsure node's frames carry the time that it recalls: its own wall clock, less what that had gained, and within what its uptime allows.
  That takes the bytes of the sure time, and one spare bit.
- A node that decides goes no further than the median of what its electors recall. Those with nothing saved have no vote. Each vote comes
  in the frame that brings its sender's wall clock, so there is no race and no wait.
- A disk has no row of the time until a process on it has been sure.

| option | what became of it |
| --- | --- |
| An empty node always waits for a sure peer | Not built. A new cluster starts seconds late, a slower link brings the race back, and an old disk is not covered. |
| Only the node that saved last decides | Not built. It may hear no majority, so the others need a timeout again. |
| Hand on what most clocks had gained | Not built. In a large cluster each node has other electors, so one node's figure is wrong for another. |
| Take the earliest time recalled, or any one machine's uptime | Not built. One slow clock or one restored virtual machine would make every key late by the outage. |

**Cost.** No bytes, and one more branch for a frame. The rule only lowers a node's bounds. If those that saved the time disagree and some
are missing, a node stays unsure until it hears more, as it does when wall clocks disagree. If few have saved it, their slow clocks make keys late by up to the outage.

**What stayed,** until [the nodes came to wait for every machine](../counting-an-outage.md). Five or more empty nodes that hear no other for 4 s believe their clocks (`TestTwoEmptyRegionsThatStartFirstMakeNoLeapInTime`).
Nothing tells them from a new cluster with machines missing, which would have no time at all if it waited for those. Old disks
likewise won if they were most of those that saved a time. [F4t](F4t-uptime-outvoted.md) mends that, and takes up the uptime of one machine after all.

**Test.** `TestNodesThatMissedAStepOfTheClocksMakeNoLeapInTime` delays the links among the nodes that know, so that the race is always lost.
