# F22: A replica that was behind looked ahead without a budget

**Found by** an independent test of replication, under a mixed load with cuts.

**How it showed.** 1,500 hashes of 1,000 fields were deleted, and one follower was paused for a few seconds while their tombstones
were collected. It then stalled for 30 to 104 s. Nodes also stalled after a heal, with no fault of their own.

**Cause.** A member starts to fetch an entry's keys as it stores the entry, and again just before it applies it. For a collection
it decoded the queue of deletions from the front, so a member that was n entries behind paid n rounds for each. None of that
counted against the budget for applying, so a small lag made itself larger. Other commands had the same fault in small:
each record of a batch could unpack a whole cached collection.

**Fix.** A collection that is seen early goes on from the last deletion that was sent for. Only the one whose turn has come starts
at the front, which is then its own round.

All looking ahead now runs inside `Table.Allow`, which counts the bytes that are unpacked and decoded, and passes over the rest of
the keys once they are spent. Entries before their turn have a budget as large as that for applying. The next entry may spend
what an entry may, and that comes out of the budget for applying. Reading ahead of a fold is bounded too. A key that is passed
over is only read later, so no entry does anything else.

**Cost.** The follower showed the last write at once, and never stalled, in one run. A write to a table that is partly on disk
pays a few additions; that was not measured.

**Tests.** `TestAMemberThatLagsLooksAtEachDeletionOnce` and `TestExpectingStopsAtItsAllowance`.
