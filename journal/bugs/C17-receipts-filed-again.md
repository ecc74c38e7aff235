# C17: Strong reads filed all of their keys' ids again, until every node refused writes

**Found by** a tester who set out to break the fix for [L18f](L18f-ids-through-the-agreed-state.md), which caused it.

**How it showed.** With no fault, one client sent 1,000 causal increments a second, each followed by a strong read, to 100 keys of 1 KB that had 60 ids each.
Within 10 s nodes in all three regions said that their disks were full or stuck, and refused writes to other keys. With short keys nothing was refused, but a node's memory tripled.

**Cause.** Every offer carried all of its key's receipts, and the agreed state filed them all again, each in a row that repeats the key: up to 70 KB for one read.
That state did not count its ledgers as unsaved, so nothing started a checkpoint early or slowed the applying, and the store was handed hundreds of megabytes at once.

**Fix.**

- An offer leaves out the receipts that the agreed ledger has in its current generation, since filing those again would keep them no longer.
  It names that generation, and the log's history. If either has changed when it is applied, it leaves the note in place of its receipts, which is always safe.
- What is left may take 4 KiB in the ledger, counting the key with each row. That is 64 ids of 24 bytes on a key of 30, and three on a key of 1 KB. Past that it leaves the note too.
  The bound is for one offer, so a long key that is offered often keeps up to 64.
- The rows count towards their entry's effort. Both agreed ledgers count as unsaved, which they never had, even for strong writes' own ids.
- The search of the ids that await a checkpoint ran in the core, through all of them. Now the core looks at 256 at most, and the rest is done beside it.
  So a list is not charged to a ration: it takes about as much of the core as a small value does.

**Tests.** In `internal/core/agreed`: `TestAnOfferBringsOnlyTheReceiptsThatTheAgreedStateLacks`, `TestTheReceiptsOfALongKeyAreBounded` and `TestReceiptsCountAsUnsaved`.
For the safety of leaving some out: `TestAListThatLeftOutWhatMayBeGoneLeavesTheNote` and `TestAReceiptIsKeptForAWindowAfterEveryOffer`, with the mutants `returned-left-out` and `returned-ageing`,
and the script `TestIDsThatCameToTheAgreedStateInSeveralOffersAllReturn`. The tester's load, on real processes, now has no request fail.

**Cost.** More keys get the note, and so L18f's `UNKNOWN` if two regions then lose their disks. A key with several ids takes a second search, of the agreed ledger, within the same 20 ms.
An offer with a list has about twelve more bytes, which changes the strong log's format, and each id that awaits a checkpoint has eight more in memory.

The searches still cost time outside the core, in the region that offers. These are for 15 s of 2,000 pairs a second, of a write with an id and a strong read, with up to 60 ids on each short key.
Each is one run of three nodes on a busy machine.

| | memory of a node | CPU of the node that offers | of each other |
| --- | --- | --- | --- |
| before L18f | 92 to 156 MiB | 14 s | 8 s |
| with L18f | 338 to 381 MiB | 24 s | 10 s |
| now | 113 to 172 MiB | 23 s | 9 s |
