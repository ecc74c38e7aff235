# C10c: a flood of large cold keys got the same user's small ones refused

The README once listed this as C10b.

**How it showed.** In a script, one user asked for 2,400 keys of 30 KB that were not cached, and then for one of 1 KB, which got `OVERLOADED`. A cluster without passwords has only one user.

**Found by** a reader of the tests that [had been eased](T5-eased-tests.md).

**Cause.** Past 1,024 fetches the core reads a key itself. It knew no key's size until then, so every such request waited for [the ration](C10a-floods-are-not-shared-by-user.md) of the largest values, and was refused when its queue was full.

**Fix.** A table already has a filter of the keys that it has evicted. A second has those whose values had over 12,000 bytes, below which a load is not worth counting.
Any other key is known to be light. It waits for no ration, and its fetch does not queue behind the user's large ones. [The census](../census.md) fills this filter too.

**After a restart or a snapshot** that was not enough: nothing was known of a key until the warming or the census had reached it. To have all unknown keys wait for a fetch only moves the refusal to their deadline,
and an earlier census only shortens the time. So each table now also stores a list of its large keys, apart from their rows and in the same checkpoints (`table/heavy.go`). A snapshot carries it, and a copy from another region builds its own.
A table that is opened reads the list into the filter, 512 keys at a tick, and until then looks a key up in it. The list only prices requests, so no answer depends on it.

**What is left.** A key that was once large counts as large until a restart, and keys of over 12,000 bytes still share a queue.

**Tests.** `TestAFloodOfColdLargeKeysRefusesNoSmallOneOfTheSameUser`, which now also demands an answer at once, `TestALastingFloodOfColdLargeKeysAfterARestartRefusesNoSmallOneOfTheSameUser`
and `TestAUsersFetchesOfLargeValuesHoldUpNoneOfTheirLightOnes`.
For the list, `TestAFloodOfColdLargeKeysJustAfterARestartRefusesNoSmallOneOfTheSameUser`, `TestLargeValuesAreRationedJustAfterARestart` and `TestATableKnowsItsHeavyKeysFromTheMomentThatItIsOpened`.

**Cost.** About four bytes for each large key that is not cached, in steps. One user's two queues of fetches may take as much room as two users'; the bound on all is the same.
The list takes a small row for each value of over 12,000 bytes, and changes the formats of the data folder and of snapshots. While it is being read, the core looks up each cold key in it.
