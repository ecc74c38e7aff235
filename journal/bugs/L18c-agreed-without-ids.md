# L18c: The agreed state gives a write back without its id

**Found by** a developer who was making or attacking a related fix.

**How it showed.** A causal increment with a `ONCE` id is seen by a strong request, and so is merged into the agreed state. Two regions then lose their disks, while the third has the
strong log but not yet the write's stream. The sweep published the key again, and the repeat counted a second time. Storms with repeats found it, in 5 of 40 with `old,two`.

**Cause.** An offer carries cells, and no receipts. So did a publication, which also streamed whatever weaker writes its cell held.

**Fix.** The id cannot be had back, so the loss is noticed exactly, and the repeat is left in doubt (`regional/data_orphans.go`).

- A publication is admitted only when the table has all of its past that streams can bring. A weaker write in it that the table still lacks is an **orphan**, and its cell names its region.
- The publication then carries a **mark** in place of a receipt, which is filed, streamed, copied and aged like one. For one window that region answers `UNKNOWN` to any id that it does not know on that key.
- The repeat could overtake the sweep. So while a region's own gap is open, a weaker write with an id first checks its key against the agreed state, as a token that spans the gap does.
- A publication no longer streams the weaker writes that its region already had. They could have outlived their own stream that way, with no mark.

Receipts in offers were rejected. A hot key has millions in a window, and to send only those that some region lacks fails when regions lose their disks in turn.
A client's word that an attempt is its first does not help either, since the first can arrive after the second.

**Tests.** `TestAWriteThatSurvivesOnlyInTheAgreedStateKeepsItsID`, which used to want the first reply and now wants `UNKNOWN` and a count of one, `TestARepeatDoesNotOvertakeAWriteThatSurvivesOnlyInTheAgreedState`,
`TestAnOrphansMarkReachesItsRegionInAnothersStream` and `TestAPublicationCarriesNoWeakerWriteWithoutItsID`. The mutants start with `orphan-`. Storms with `repeats` now send strong requests to counts, and repeat strong increments too.

**Cost.** Without faults, a comparison for each write with an id, and publications are smaller. After two regions have lost their disks, an orphan's key takes no weaker write with a new id in the orphan's region for 20 minutes.
The Go client gives every write an id, so there it can write that key only at `STRONG`. Just after any recovery by rule 3, that region's writes with ids read their keys' agreed state, and wait for its fences.
A record of the stream and the regional header each have a new field.

A write that was overwritten, and of which no cell has a trace, counts as destroyed: its repeat makes it anew.

That the repeat does not get its first reply is [L18f](L18f-ids-through-the-agreed-state.md), for which offers now do carry the receipts of keys that have few.
