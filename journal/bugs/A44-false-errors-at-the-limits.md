# A44: two requests within the limits got `ERR`

**Found by** a tester of the clients.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| an `HSET` of 30,000 of a cart's 40,000 fields was told that the key would hold too many | every field that it named was counted as new, in number and in bytes | a write is judged by what the key would then hold (`evaluate/limits.go`) | `TestAWriteIsJudgedByWhatTheKeyWouldThenHold` |
| an `MGET` of exactly 16 MiB of values was refused | their framing was counted too | only the values are | `TestAnMGETMayHaveExactlyItsLimitOfValues` |

**Cost.** The first changes what an entry of either log does. A write near a limit looks at its fields twice, also if it is then refused.
An `HDEL` on a full cart now leaves tombstones for missing fields, while there is room for those.
