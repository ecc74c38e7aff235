# C15e: a sector that always failed restarted its node for ever

**Found by** the review of 0b1e928.

**How it showed.** By reading the code, and then in a test: a read that always gives `EIO` made the node restart, or fail to start, each time that it met that block. It never refilled.

**Cause.** No error from the system counted as damage, since a disk that fails as a whole may come back with its data.

**Fix.** A read that gives `EIO` is tried four times, and before each new try the store writes a small file and reads it back. If that works and the read never does,
the store is [damaged](L17-damaged-is-not-empty.md). If the small file fails too, the node restarts as before. An unreadable `identity.json` is made up for by its second copy.

**Test.** `TestOnlyASectorThatAlwaysFailsIsDamage`, for a table, a manifest and a write-ahead log. It has not been tried on a real failing device.

**Cost.** A read that fails holds up its caller for up to 0.3 s more.
