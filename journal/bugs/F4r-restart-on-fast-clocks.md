# F4r: A restart of all nodes on fast clocks ended lifetimes early

**Found by** reading the fix of F4, and shown in the simulator.

**How it showed.** All nine processes restarted within a second, on clocks two hours fast. A key with an hour to live was gone.

**Cause.** With no peer that had kept the time, the new processes took it from most of the wall clocks. That ignored two things which they could know.

**Fix** (version 4, in the row that a node keeps of the time).

- A node saves how far most wall clocks are ahead of the cluster's time, and takes that off again. So they measure only the outage.
  A lag of theirs is not added: a reboot may have set them right, and lifetimes would then end early.
- A machine that has not rebooted knows the outage by its uptime, and believes no clock that says more.

**Cost.** Doubt now always makes keys late. If fast clocks are set right during a power cut, or a hypervisor hides a suspension of all the stopped
nodes, the outage is not counted. A restart also no longer ends a lag in stream ids. Only the slew of 43 s a day does, or a restore.

**What stays.** If most clocks jump while every machine reboots, no disk or clock differs from what a longer outage would leave.
To count no such outage at all would make every key late after every power cut, with all clocks right (F7).
A machine that has not rebooted [helps only if it is heard](F4t-uptime-outvoted.md).

**Tests.** Two cases of `TestNoLifetimeEndsEarlyAcrossRestarts`. `TestNoLifetimeEndsEarlyThoughAllClocksJumpInAPowerCut` shows the rest.
`TestLifetimesRunOnAfterAllHaveStartedOnFastClocks` and `startOnFastClocks` in `test/backup` used a plain restart to put a cluster ahead. The first now uses a power cut,
and the second founds its cluster on the fast clocks.

**A gap in the fix,** found by an independent test of it. A region with new disks had saved nothing, believed the wall clocks, and led the others ahead.
Such a node now waits twice as long for a peer that is sure (`TestARegionWithNewDisksTakesTheTimeFromThoseThatSavedIt`). It still does not wait once it has
heard all nine clocks, or a new cluster would start late. The guess that the others would then outvote it was wrong ([F4s](F4s-empty-node-leaps-time.md)).
