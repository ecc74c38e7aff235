# C1: one `DEL` stopped a region's stream for good

**Found by** the review of 0b1e928.

**How it showed.** After the `DEL` of a cart of 60,000 long field names, no later write left the region, and `status` said
"It catches up by itself".

**Cause.** Four logs each admit 16 MiB, so the deletion was a record of 59 MiB. A log dropped, without a word, any command
over 56 MiB. The two limits had been chosen apart, and a publication and a burial had none.

**Fix.** `command/bounds.go` derives each limit from the one before: a collection, a record, a log's command, a frame.

- A write whose cells would pass 84 MiB is refused. So is a strong request that would take the agreed key past 80 MiB, which bounds a publication.
- A publication that grows past a record on meeting the region's cells leaves out what the other regions have already ([C1a](C1a-publication-in-part.md)).
- Tombstones are buried and collected 1,024 at a time. A backup's memory for recent writes has room for the largest.
- A dropped command is logged as an error, the simulator fails on a frame that is too large, and `status` says how to tell a stuck stream.
- A large batch gets a second for each 8 MiB before it is sent again. A checkpoint saves each piece of a command once, and the collector no longer decodes a grave at every tick.

**Tests.** `TestDeletingAHashThatFourLogsFilledAtOnceStopsNoStream` is the first case. It took 17 GB and 50 s on nine simulated machines, and takes
under 3 GB and about 10 s on three. At the bounds: `TestDeletingAHashThatFourLogsFilledDoesNotStopTheStream`, `TestAPublicationTooLargeForOneRecordStopsNoStream`
and `TestAKeyDoesNotGrowTooLargeToPublish`, each seen to fail without its part of the fix. On a real secure cluster the 60,000 fields were deleted, and later writes crossed.
With nine nodes they were deleted in a cut, an emptied node refilled, and after the heal the cluster was healthy in 13 s and was backed up. No node passed 1,400 MiB.
At the bound itself only the parts were tried: a backup's memory, the queue on disk, and [a snapshot's pages](C1b-snapshot-of-a-large-record.md).
`TestDeletingAWideHashAtAFollowerReachesEveryMachine` has the nine machines, at a smaller size.

**Cost.** A frame may have 96 MiB, not 64. The widest deletion is still one event on each replica.
