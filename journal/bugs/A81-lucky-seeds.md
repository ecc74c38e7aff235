# A81: Five scripts passed only by the luck of their seeds

**Found by** the simulator, when longer frames shifted its timing. The failures per seeds are for 288c6e3, but the fourth.

| script | failed | cause | fix |
| --- | --- | --- | --- |
| `TestColdKeysAreNotReadInTheCore` | 17 of 20 | An entry revealed 1,024 writes whatever the cache's size. Their keys evicted each other before it was applied, and the core read them again | A leader reveals no more than the cache holds of light keys, but at least 64. Caches of 12 MiB a lane or more are not affected |
| `TestAStrongRequestFetchesBothCopiesOfItsKeyTogether` | 2 of 20 | Idle disks forgot that they were slow, so the lead went back to the preferred member. That election showed them slow again, for ever | A leader remembers a slow disk until the log moves on. Probing it with a write was tried first, and only made the leader unwell in turn |
| `TestAFeedCursorOutlastsKillsAndAMove` | 6 of 20 | The script asked every holder for a change within one instant, before any had adopted the last | `mustChangeMap` lets 20 ms pass between refusals |
| `TestAPurgeThatIsInterruptedInItsRewriteGoesOn` | 1 of 6 | The script took unsaved bytes for the sign of a rewrite under way, and a checkpoint could hide those. It then interrupted nothing, and said so | It waits for the entry that runs out of room |
| `TestSpansHealACutAndFailNobodyWhoStayed` | not counted | It demanded that a tombstone be collected at the instant when the last span went, though collection needs every fold to have ended | It allows one second |

The first two changed the store. The next two changed only how a script reaches its scene, and no expectation, limit or seed.
