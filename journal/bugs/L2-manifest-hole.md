# L2: one flipped bit in a manifest left a hole in the store

**Found by** the review of 0b1e928.

**How it showed.** After one bit was flipped in `stores/state/MANIFEST-*`, the node rejoined and `status` said `Healthy`. Most acknowledged keys
read as absent there, and `STRONG SET … NX` overwrote holds.

**Cause.** Pebble takes any bad record in a manifest for a torn end. It forgets the tables that came later, and still replays the newest write-ahead log.
So each group's latest mark survived without the rows before it.

**Fix.** A receipt beside the manifest has the length and checksum of what has been synced, and is checked before Pebble reads it (`pebblestore/sync_record.go`).
Data with no marker of a manifest is damage too. Both stores have this.

**Tests.** `TestAFlippedBitInTheManifestLeavesNoHole` and `TestAShortenedOrUnmarkedManifestLeavesNoHole`; the mutant is `receipt`.
`TestAPowerCutAtAnyFileOperationIsNotDamageAndLosesNothing` cuts the power before each file operation that writes, over a thousand times in all.
It found that a new manifest's marker could reach the disk before the manifest's own name, which made a sound store pass for a damaged one. The folder is now synced between the two.

**Cost.** One more fsync for each change of a manifest.
