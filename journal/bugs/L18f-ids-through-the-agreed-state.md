# L18f: A write that came back without its id left its key in doubt (open for busy keys and strong writes)

**Found by** the developer who fixed [L18c](L18c-agreed-without-ids.md), as what that fix left.

**How it showed.** A strong request had seen a weaker write, and two regions then lost their disks. The write came back from the agreed state. Its repeat got `UNKNOWN`, and for 20 minutes so did every write to that key with a new id in that region.

**Cause.** An offer carried cells and no receipts, so no disk that was left had the id or the reply.

**Fix, for keys with few ids.** The receipts go wherever the cells do.

- An offer that has cells also has all of its key's receipts, from a frozen view of the region's ledger (`regional/data_returned.go`). The agreed state keeps them for a window (`agreed/receipts.go`).
- An offer that cannot have them all leaves a note instead. That is so if there are over 64, if one is in doubt or the key is marked, during a merge or a stand-in, if 64 other lists are being read for the shard, or if the disk takes over 20 ms.
  Time thus only chooses between two safe outcomes, and no request is refused for a list.
- A publication that brings an orphan, while its region has a gap open, carries the receipts in place of the mark, unless there is a note. They are filed with the publication's place in its stream, so a copy takes them with it.
- A stand-in may lack such a write, and so leaves its repeat in doubt.

**What is left, and why.** In each of these the mark is made as before, so nothing takes effect twice.

| case | what a fix would take |
| --- | --- |
| A busy key | To answer every repeat and serve every new id, the last disk must hold the receipt of each write that the agreed state has merged, and that disk may have only the strong log. A count that takes 5,000 writes a second has six million in a window, or over 200 MB, which would have to enter that log before its first strong read. To send only those that the third region lacks does not bound it: in a cut that is all of them. What remains is to put every weaker write's receipt through the strong log in the background, and to have strong requests wait behind that after each cut. That was not built |
| A [strong write](L18d-strong-write-without-id.md) that survives only in a stream | The same in the other direction. But an offer has cells only now and then, while every strong write is published, so each would read the ledger and stream the key's whole list. A key that is selling fast, which is the likeliest to have a write in flight at the loss, would be past the bound anyway. That was not built |

**Tests.** `TestARepeatOfAWriteThatSurvivesOnlyInTheAgreedStateGetsTheFirstReply`, which was expected to fail, now also demands that a new id is served, and the first reply after a second loss.
`TestReturnedIDsReachTheirRegionByStreamOrCopy` and `TestAKeyThatIsMarkedDoesNotClaimToHaveAllItsIDs` are on the state machine. The mutants start with `returned-`.
`TestAWriteThatSurvivesOnlyInTheAgreedStateKeepsItsID` now first makes its key busy, so that it still tests the mark. Its strong increment now carries the token of the causal one before it. With none it could miss that one, as is allowed, and did once the timing had shifted. Storms 1 to 60 with `old,two,repeats` passed, and returned receipts in this way.
`TestARepeatOnABusyKeyThatSurvivesOnlyInTheAgreedStateGetsTheFirstReply` and `TestARepeatOfAStrongWriteThatSurvivesOnlyInAStreamGetsTheFirstReply` are expected to fail.

**Cost.** This first let ordinary traffic exhaust a node. [C17](C17-receipts-filed-again.md) has the further bounds, and the costs since. Before that:
A strong request that has weaker writes to merge, on a shard that remembers any id, first waits for two scans of the ledger outside the core, for about 20 ms at most. What that costs in throughput was not measured.
Its entry grows by the key's receipts, which are about 35 bytes each with ids of 24, and the agreed ledger keeps them on nine disks. A publication that may bring an orphan scans that ledger inside the core.
Every strong operation and publication has one more byte, and each id that awaits a checkpoint four more in memory. The commands of both logs, the stream's records and the regional ledger's rows changed their formats.
