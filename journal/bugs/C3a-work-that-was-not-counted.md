# C3a: two kinds of work that nothing bounded

**Found by** a developer who was making or attacking a related fix.

Both were found by reading, and each test failed without its fix.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| one entry of a copy read every large value that its small rows replaced | the key was asked for a second time, which forgot what the merge had read | the merge's own record is counted | `TestAPageOfSmallRowsThatReplaceLargeValuesIsCopiedOverSeveralEntries` |
| a sweep of the whole agreed table compared and held 96 keys at once, whatever their size | only the sweep of the journal had a bound in bytes, and that left out the region's copy | both end a round at 16 MiB of effort, counting both copies | `TestASweepOfAWholeTableTakesFewLargeKeysAtOnce` |

**Cost.** Sweeps of large keys take more rounds.
