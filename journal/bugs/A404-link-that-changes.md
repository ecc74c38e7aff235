# A404: Bulk was slow to follow a link whose rate had changed

**Found by** an independent test of service at the limits, which saw a mended link stay slow, and by the test of [A403](A403-one-thin-link.md), whose link's queue grew without end.

| the link | how it showed | cause | fix |
| --- | --- | --- | --- |
| is mended | The regions caught up in 7 s, against 2 s for 36e9715b. | A link counted as full for 6 s, and the rate could not double until then. | It is no longer full once it has carried twice as much. |
| suddenly becomes thin | Its queue grew to minutes, in a model whose buffers have no end. | The first queue was longer than the pauses that measure the way. So it passed for a longer way, and the old rate was taken up again. | A sender that meets a queue of over a second waits until all that it has sent has arrived. |

**What failed.** To wait out any queue of half a second left 31% of a fast link unused after its way had become longer, against 15%.

**Cost.** A way that becomes over a second longer leaves the link idle for one round trip.

**Tests.** `TestBulkSoonFillsALinkThatHasBeenMended` and `TestBulkGivesWayOnALinkThatSuddenlyBecomesThin`.
