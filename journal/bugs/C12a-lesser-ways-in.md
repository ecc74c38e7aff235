# C12a: three lesser faults of security

**Found by** the review of 0b1e928.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `SCAN … COUNT 1` told a user how many keys others have | every key counted as examined, and so took a step | a step seeks past the keys that lack its pattern's literal prefix, which is what the right covers | `TestAScanMissesNoKeyWithItsPrefixAndCountsNoOther` |
| a client of TLS 1.2 could choose CBC with SHA-1 | Go's default list has it | only GCM and ChaCha20 are offered | `TestAClientOfTLS12GetsNoCBC` |
| wrong passwords at the admin address left no trace | only the clients' port counted them | both ports log at each power of two | `TestAWrongPasswordIsLoggedButNotShown` |

**Cost.** A client that has only CBC cannot connect. A scan makes up to two seeks for each length of key, so its steps can still hint at how many lengths there are.
