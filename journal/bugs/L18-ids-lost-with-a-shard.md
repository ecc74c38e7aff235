# L18: A region that lost a shard forgot its `ONCE` ids

**Found by** the review of 0b1e928.

**How it showed.** A region came back on empty or restored disks and took its writes back from the others. A client then repeated
a causal or eventual write, and it took effect again: counts doubled, and threads held a message twice.

**Cause.** The ledger of ids was only in the region's own log. Streams and table copies carried the writes without it.

**Fix.** A write's id and reply, its **receipt**, now go wherever the write does (`regional/data_receipts.go`).

- The receipt ends the write's record in the stream, so relays and a region that takes its stream back have it too.
  A write whose result changed nothing, such as an error, gets a record for its receipt alone.
- Every region files it when the write enters the table, under the origin's name. A region answers only from its own, so the scope of an id is as it was.
- A ledger is stored with its table, and is copied, staged and given up with it. So no id outlives its write, and answers for one that is gone.
- In a copy the ids come after the keys. One that continues from a later checkpoint takes [the ids of the writes in its rows](L18b-rows-without-ids.md), and leaves the rest to the stream.
- A copy takes only ids that are within their window. Otherwise regions that kept copying each other would never forget any.

Refusing all writes with ids for 15 minutes after a loss would have cost no bytes, but the Go client gives every write an id.

**Tests.** `TestAnIDComesBackWithItsWrite` (by stream, relay, copy, and copy of a copy) and those in `regional/data_receipts_test.go`.
`TestARepeatTakesEffectAgainOnlyIfEveryCopyOfItsIDWasDestroyed` used to expect the second effect. The seeds used to hold back a repeat
once the write's own region had lost it, and now do so only if no region has it. At the end they also repeat writes that outlived their region's disks.

**Cost.** Measured by `TestWhatAReceiptCosts`, for an `INCR` with a key of 20 bytes and an id of 24:

- Its record in the stream goes from 67 to 97 bytes, so a backlog of such writes reaches its bound sooner. Writes with no id are unchanged.
- Its row in the ledger has 73 bytes, of which 16 are new, and is on nine disks in place of three, for 18 to 36 minutes.
  In memory it is a row until the next checkpoint, and 4 bytes or more of a filter. A shard's two filters are bounded at 6.3 MiB each, as before,
  but fill three times as fast: past 1.6 million ids in one shard and window, more new ids are looked for on disk.
- A copy is longer by its ids, and until [A56](A56-ids-copied-from-the-first.md) one that was interrupted among them took them all again.
- The formats of the stream and of the state changed.
- A region that is repaired remembers the ids that it takes in for a whole window more, so an id may last longer than 40 minutes.

**What remained** was [L18a](L18a-merged-without-ids.md), [L18b](L18b-rows-without-ids.md) and [L18c](L18c-agreed-without-ids.md).
