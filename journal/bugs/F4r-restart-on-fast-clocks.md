# F4r: A restart of all nodes on fast clocks ended lifetimes early

What stays of this is [an assumption](../assumptions.md), and its test is marked with `known.Limit`.

**Found by** reading the fix of F4, and shown in the simulator.

**How it showed.** All nine processes restarted within a second, on clocks two hours fast. A key with an hour to live was gone.

**Cause.** With no peer that had kept the time, the new processes took it from most of the wall clocks. That ignored two things which they could know.

**Fix** (version 4, in the row that a node keeps of the time).

- A node saves how far most wall clocks are ahead of the cluster's time, and takes that off again. So they measure only the outage.
  A lag of theirs is not added: a reboot may have set them right, and lifetimes would then end early.
- A machine that has not rebooted knows the outage by its uptime, and believes no clock that says more.

**Cost.** Doubt now always makes keys late. If fast clocks are set right during a power cut, or a hypervisor hides a suspension of all the stopped
nodes, the outage is not counted. A restart also no longer ends a lag in stream ids. Only the slew of 43 s a day does, or a restore.

**A second fix** has the nodes wait for every machine that may know better. [Counting an outage](../counting-an-outage.md) has that, and the last section here has what stays.

**Tests.** Two cases of `TestNoLifetimeEndsEarlyAcrossRestarts`. `TestNoLifetimeEndsEarlyThoughAllClocksJumpInAPowerCut` shows the rest.
`TestLifetimesRunOnAfterAllHaveStartedOnFastClocks` and `startOnFastClocks` in `test/backup` used a plain restart to put a cluster ahead. The first now uses a power cut,
and the second founds its cluster on the fast clocks.

**A gap in the fix,** found by an independent test of it. A region with new disks had saved nothing, believed the wall clocks, and led the others ahead.
Such a node now waits twice as long for a peer that is sure (`TestARegionWithNewDisksTakesTheTimeFromThoseThatSavedIt`). It still does not wait once it has
heard all nine clocks, or a new cluster would start late. The guess that the others would then outvote it was wrong ([F4s](F4s-empty-node-leaps-time.md)).

## Why no store can do better in what stays

Each argument gives two runs that no machine involved can tell apart. A store does the same in both, and so is wrong in one. What is owed is that no lifetime ends early,
that no read shows a key over 50 ms late, and that a cluster with right clocks serves again after a power cut, or after a true `trust-disks`.

**Every machine reboots, and most clocks jump ahead.** A key has an hour to live. In run A the power is off for two hours, and every clock is right. In run B it is off for a second, and the clocks come back two hours fast.
Monotonic clocks start again at a reboot, so disks, clocks and messages are the same in both. A store that shows the key is an hour late in A, and one that hides it is an hour early in B.
One that refuses to answer does so for an hour in A, for every such key, after every power cut.

- If only most clocks jump, a store could go by the slowest. But then take a run A in which those few clocks have lost the two hours, as one with a flat battery does. One bad clock would make every key late after a power cut. Some number of clocks must be believed, and a majority is the only number that survives as many errors in each direction.
- A jump just before the power fails is in the same case if no disk has recorded it. A node looks at its clock at least every 0.5 s, and writes at once. Looking more often would shorten that window, and could not close it.
- A machine that is struck, or removed, may know better. To wait for it is what the operator has told the cluster not to do.

**The operator's clock is as wrong as the nodes'.** Here some machine does know better, and until the word the nodes wait for it, and serve nothing. The word ends that wait. Take the same two runs in a region that is cut off, with the operator's clock
among those that jump. The region again sees the same in both. For clocks that fall behind, take run A with an outage of a second and right clocks, and run B with an outage of a minute in which all those clocks lose 59 s.
A key that is then set for 30 s has the same deadline in both, and in B the other regions are already past it.

- A store could be late in A, or refuse there. That is a choice, and not a fix: with every clock right, the region would refuse each key that had expired, for as long as the outage had lasted. To be safe against clocks that fall behind, it would also have to refuse every new TTL. A true word would no longer bring back service (P37).
- In this store the operator's clock also keeps new timestamps above those of writes that a restored disk has lost. Without it, a false word stops the region at the heal, and loses all that it wrote meanwhile.
- A store with deadlines on a scale of their own, which it converted at the heal, could keep the error inside the region, and could spare the keys of the second pair of runs. It would still hide keys early there in B of the first pair. That was not built: the merge rules compare deadlines with timestamps.

So the word vouches for the operator's clock as well as for the disks, and `trust-disks` says so before it takes `--yes`.

**A node starts with a wrong wall clock.** It asks a peer for the time, and the answer was read at some moment of the round trip. In run A the question took the whole trip and the answer none of it, and in run B the reverse.
The node sees the same in both, while the true times differ by the trip. To be never early it would have to end lifetimes by the earlier figure and begin them by the later. Keys would then be late by up to two round trips, with every clock right, and a trip between regions is longer than the 50 ms that are allowed.
So it goes by its own clock if the trip allows that, and by the middle of the trip if not. A neighbour in its region usually answers first, and that trip is under a millisecond.

`TestNoLifetimeEndsEarlyThoughAllClocksJumpInAPowerCut` is run B of the first pair, and `TestAPowerCutOnRightClocksMakesNoKeyLate` run A. `TestNoLifetimeEndsEarlyThoughTheOperatorsClockIsAsWrongAsTheRegions` has both runs B of the second case,
and `TestKeysExpireOnTimeInARegionThatIsTrustedAfterAPowerCut` its run A. The third case has no test that shows it. The scripts allow 250 ms for it.
