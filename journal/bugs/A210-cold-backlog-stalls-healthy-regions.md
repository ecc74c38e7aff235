# A210: A backlog of cold keys stalls the regions that were not cut off

**Found by** an independent test of replication, on real processes.

**How it showed.** In a cut of 25 s, a region rewrote 120,000 keys that were in no cache, which was too few for a span. After the heal, a lone writer in another region was held up for 10 to 18 s in all,
and got `UNKNOWN` or `NOQUORUM`. Bare reads got `NOQUORUM`. The same writes with no cut cost no request.

**Cause.** A log is applied in order, and three things put seconds of reading ahead of a client's write.

- The leader proposed a step of the backlog at every tick, without waiting for the last to be applied.
- The frontier ran a sender's whole window ahead of what the shards had revealed. A token from a quick shard then made a slow one reveal all of that before it took the write.
- A fold's steps were sized by bytes, and paced by what they cost in memory.

**Fix.** Each goes by what has been finished. A stream has one *stint* on its way to being revealed, which is 256 writes if the keys are cold, and a backlog enters the log only a stint ahead of what shows.
A lane's folds take turns by the time that their steps really took. An old backlog of cold keys also goes by span from 1,875 writes on. [A heal at the pace of the replicas](../paced-heal.md) has the reasons and figures.

**Cost.** No format changed. A cold backlog that goes by batches drains more slowly when nothing else wants the disk, and a fold beside clients lasts several times as long. At version 5 a sender may repeat batches that are only being held back.

**Tests.** `TestAWriteWaitsBehindLittleOfAColdBacklog`, in which the longest write took 1.7 and 1.8 s, and now takes 0.13 and 0.15. Also `TestAnOldBacklogOfColdKeysShowsBeforeTheyAreRead`
and `TestARegionThatWasNotCutOffTakesWritesWhileItRevealsColdKeys`. For slow followers, there are `TestAFoldWaitsForTwoSlowFollowers` and `TestASpanDoesNotStopALogWhoseFollowersAreSlowToStoreIt`.
