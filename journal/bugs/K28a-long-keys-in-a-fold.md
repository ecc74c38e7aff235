# K28a: During a fold, scans and backups lacked long keys

**Found by** an independent test of the fixes, on real processes. No release had it.

**How it showed.** Just after a heal, a backup had 14,526 of 40,000 keys of 120 bytes, and exited with 0. Scans and exports were alike, and one `SCAN` ended its node.

**Cause.** Two fixes crossed. With [K28](K28-widest-key.md), a batch only lends a key of over 96 bytes, in a buffer that it reuses. Reading through a fold was written at the same time, and kept those keys. Its tests had only short ones.

**Fix** (`table/folded.go`). It copies them. The other readers of a batch were checked: each copies a key at once, or has no stems.

**Test.** `TestAnImageOfAFoldHasKeysOfEveryLength`.
