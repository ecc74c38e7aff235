# C5d: regions that were all full had no room for each other's backlogs

**How it showed.** In [C5c](C5c-equal-disks.md)'s case, every region used its half of the reserve on the others' writes before enough of its own could go. All then stood still with 150 to 450 MiB free, and refused writes. Nothing was lost.

**Found by** the developer of C5c's fix, on real processes.

**Cause.** A region takes in two backlogs while it gives up one, and keeps what it takes until the third region has it too. The regions need not drain in step, and an exhausted one took nothing, not even what the others were waiting for.
Also, only a deleted span of 16 MiB or more was compacted away, and a backlog is three spans for each shard.

**Fix** (`stream/intake.go`, `pebblestore/reclaim.go`).

- While a region is full, it takes more of the stream of [another that is full](C5i-full-region-held-back-a-healthy-one.md) only while it keeps less than a window of it, which is 4 MiB. So it no longer fills its reserve with what it keeps for the third.
- Regions that are exhausted together go on in the same way, until a disk is spent or has too little room for a compaction.
- Deleted spans are compacted away once they take 16 MiB together.

The first try had only the second rule, and stopped only at a spent disk. It passed in the simulator, which frees at once what is trimmed. On real processes, with 1,000 MiB each, it made things worse:
all three regions went down to spent, where the compaction that would have freed the trimmed rows did not fit. A small store is compacted whole, so a disk of under about 12 GiB that is exhausted still takes nothing.

On real processes, three regions of one machine were filled in a cut on tmpfs, with 40 keys written again and again. Two were joined 15 s before the third. Each figure is one run, on a saturated machine.

| until every region took writes | before | after |
| --- | --- | --- |
| 1,000 MiB each | 35 s | 15 s |
| 650 MiB each | 50 s | 30 s |

The old code did not stand still in those runs. The first case, with nine disks, was not run again, and no disk large enough for the second rule was tried.

**Tests.** `TestRegionsThatAreAllExhaustedByTheirBacklogsFreeThem`, `TestExhaustedRegionsThatAreOutOfStepFreeTheirBacklogs`, `TestFullRegionsTakeEachOthersBacklogsInStep` and `TestManySmallDeletedSpansAreFreedToo`.
For the fix's own dangers, `TestExhaustedRegionsTakeEachOthersBacklogsInStep`, `TestExhaustedRegionsWithNoRoomToCompactTakeNothing` and `TestOnlyALargeDiskThatIsExhaustedHasRoomToGoOnInStep`.

**Cost.** While the third region is away, a full region sees only a window of the writes of another full one, where it could see half of its reserve's worth. Large disks that are exhausted together may go on to be spent. A full node may compact more often.

**What is left** is [C5h](C5h-too-full-to-free.md).
