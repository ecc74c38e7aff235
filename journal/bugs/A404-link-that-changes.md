# A404: Bulk was slow to follow a link whose rate had changed

**Found by** an independent test of service at the limits, which saw a mended link stay slow, and by the test of [A403](A403-one-thin-link.md), whose link's queue grew without end.

| the link | how it showed | cause | fix |
| --- | --- | --- | --- |
| is mended | The regions caught up in 7 s, against 2 s for 36e9715b. | A link counted as full for 6 s, and the rate could not double until then. | It is no longer full once it has carried twice as much. |
| suddenly becomes thin | Its queue grew to minutes, in a model whose buffers have no end. | The first queue was longer than the pauses that measure the way. So it passed for a longer way, and the old rate was taken up again. | A queue of over 2 s is taken for the way only once the sender is at its least rate. |

**What failed.** To stop until a long queue had emptied left 31% of a fast link unused after its way had become longer, against 15%.
That, and the present rule with a bound of 1 s, also took [A401](A401-leaps-over-thin-links.md)'s heal from 22 s to over 40. Its three senders make such a queue as they start together. Why they then stayed slow was not traced.
With a bound of 3 s the queue still ran away. So the bound was fitted to these two tests, and both passed at 1.5 s and at 2 s.

**Cost.** A way that really becomes over 2 s longer is used at the least rate for a few seconds.

**Tests.** `TestBulkSoonFillsALinkThatHasBeenMended` and `TestBulkGivesWayOnALinkThatSuddenlyBecomesThin`.
