# A212: After a short cut, half-used links filled with repeats

**Found by** an independent test of the system's limits, on real processes.

**How it showed.** The links between regions carried 50 Mbit/s, of which the load took 24. 80 s after a cut of 15 s had healed, they were still full, and the regions were 11 to 52 s behind.
Most strong requests failed, in three runs of four even in the regions that were never cut apart. The same load with no cut had no lag.

**Cause.** A stream's reports waited behind its batches, of which each shard could have 4 MiB on the way, whatever the link's rate. A gap of 600 ms between reports counted as a new leader.
So the sender rewound and sent its window again, which made the next gap. The receiver also asked the third region to relay the stream, which filled that link too.

**Fix.** From version 6, bulk between regions is paced by the link's measured rate, and all else passes it. At every version, nothing is repeated until the peer has shown that it has had later frames,
and a region asks for no relay while the origin's batches arrive. [Bulk on thin links](../thin-links.md) has the design, and those that lost.

**Cost.** A new channel in frames, one more copy of each batch, and a slower first half second on a fast link. At version 5 a backlog still holds up strong requests on a thin link.

**Tests.** `TestABacklogCrossesThinLinksOnceAndHoldsUpNoStrongRequest`, `TestEveryKindOfCatchingUpSharesAThinLink` and `TestRegionsCatchUpAfterAShortCutOverLinksThatAreHalfUsed`.
The last one's link and values are now ten times as large. At 125 kB/s, pings and reports took another 38 to 50% of the link, so that it was nearly full and not half used.
