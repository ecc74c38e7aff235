# A300: A leader whose way abroad alone is thin keeps its leads

**Open. Found by** reasoning, in an independent test of the system's limits, and shown in the simulator.

**How it shows.** A regional leader's link to the other regions carries a fifth of what its streams need, and its link to its neighbours is sound. It keeps its leads, and its region's writes fall ever further behind abroad.
Its neighbours' causal writes were all answered, but 66 of the 73 strong writes that followed one failed.

**Cause.** [Slowness is judged](../slow-machines.md) by round trips within the region. Abroad, bulk is paced so that no queue forms, and followers send none, so there is nobody to compare the leader with.

**Why it is open.** From one machine this looks the same as a thin link between the regions, a heal, or receivers that are overloaded, and in those a change of leader only loses work.
No fix was built. One would let a leader whose bulk has long waited for both other regions, with no cut before it, step aside once, and be benched as for a thin link at home.
That would also name a sound machine, and send its clients away, whenever an import outran the link between the regions, which is far commoner. A sounder sign is that the neighbours' round trips abroad do not meet the queue that the leader keeps. Frames do not carry that yet.

**Test.** `TestALeaderWhoseWayAbroadAloneIsThinHurtsNobodyElse`, which is expected to fail.
