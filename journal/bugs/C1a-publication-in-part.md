# C1a: other regions showed part of a large publication

**Found by** a developer who was making or attacking a related fix.

**How it showed.** By reading, and then in a test: another region showed 83 of the 93 fields that one publication had. No release had it. It came of
[C1](C1-too-large-for-the-stream.md)'s fix, and takes a key of over 84 MiB, which is more than four logs can make by themselves.

**Cause.** A publication streams each cell merged with the region's. If that passed what a record holds it went in several, and each was revealed by itself.

**Fix.** It is always one record. Where the merged cell would not fit, it leaves out the region's later value and other tallies. The record depends on the writes
that made those, so every region has them first. Whatever deletes any of the published cell stays in. The record is then no larger than the agreed key.

**Tests.** `TestAPublicationTooLargeForOneRecordStopsNoStream` now looks between the entries, and failed without the fix. `TestANarrowedCellMergesAsTheWholeWould`.
The mutants are `whole-publication` and `narrowed-deletion`.

**Cost.** None.
