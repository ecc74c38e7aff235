# K5: A struck region that returns gives up its lone strong writes

What stays of this is [an assumption](../assumptions.md), and its test is marked with `known.Limit`.

**Found by** an independent reading of the documents against the requirement that no write is lost while a copy survives.

**How it shows.** A strong write is on disk in two regions. One loses its disks, and the other is struck. When that one returns, the write stays given up.

**Cause.** The strong log went on without the write, so strong reads may have answered without it, and conditions have been judged so.

**What was tried.** Such writes once came back, and undid later ones: [L33](L33-lost-write-from-a-fast-clock.md) and [L34](L34-lost-write-out-of-order.md).

**No fix keeps the other promises.** Let `SET pay paid` be acknowledged, and its one surviving copy be in a region that an operator strikes, with `--accept-loss`.

1. The strike is there to end the wait, so a strong `SET pay void NX` must now be answered. Nobody in reach has `paid`, so it gets `OK`.
2. The region returns. `paid` was acknowledged before that write began, so no order of the two explains both replies.

Whichever value is then served, an acknowledged write is undone. A strong read in the first step does the same. Only never to answer avoids that, which is what happens without the strike. `compare` lists what is given up.

**What is left to try.** Neither would close the bug.

- Bring back the writes to keys that no strong request has touched since. A read [leaves nothing on any disk](F10-surviving-copy-deleted.md), so each would need an entry, kept for as long as the region might return.
  One mark for the whole shard would be cheap, but helps only a shop that has stayed closed.
- Spare a lost write that [one in the third region has followed](K89-strong-write-without-its-cause.md).

**Test.** `TestAStrongWriteThatOnlyAStruckRegionHasOutlastsOneThatMissedIt` is marked as a limit. A key that nobody has asked about is [K5a](K5a-untouched-strong-writes.md).
