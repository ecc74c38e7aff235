# C4: a restart read all large values into memory

**Found by** the review of 0b1e928.

**How it showed.** With `cache_mib = 256`, a node that held 3,000 MiB of 512 KiB values reached 3,807 MiB after a plain restart. With enough of them it could never start.

**Cause.** `Cache.Warm` went on while the arena had room, and large records never enter the arena. It read 512 rows in a step whatever their size, and `Trim` evicts at most 32.

**Fix.** A step reads about 1 MiB at most. After a quarter of a cache of large records, the census takes over, which keeps only hashes.

**Test.** `TestWarmingLargeValuesStaysWithinTheCache` counts the bytes read, and fails without either half of the fix.
On real processes the first case now peaks at 266 MiB after the restart (one run).

**Cost.** A table of large values is less warm after a restart.
