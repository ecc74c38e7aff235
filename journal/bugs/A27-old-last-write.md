# A27: sound disks were taken for outdated after many power cuts

**Found by** a tester who attacked the fix of L18m, on real processes.

**How it showed.** A region had 34 power cuts with no write to a shard. Another, which had missed one more of those, then dropped its tables and copied them all afresh. Nothing was lost. No release had it.

**Cause.** [L18m](L18m-given-up-beside-its-repeat.md)'s fix asks whether a recovery gave up a table's last write. A lineage keeps 32 epochs, and a write from before those counts as given up.

**Fix.** That is asked only of rows that are ahead of their stream. The others are judged with the stream.

**Test.** `TestAnOldLastWriteIsNotTakenForOneThatWasGivenUp`.

**Cost.** None.
