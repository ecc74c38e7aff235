# L2d: a manifest that was harmed together with its receipt left a hole in the store

**Found by** a developer who was making or attacking a related fix.

**How it showed.** Found while looking for relatives of [L2c](L2c-harmed-twice.md). With a bit flipped in the manifest and one in its receipt, the store opened with its last write and without earlier ones, as in [L2](L2-manifest-hole.md).

**Cause.** A receipt that was missing or harmed said nothing, and Pebble then took the bad record for a torn end.

**Fix.** A manifest with no sound receipt must be sound to its end. A crash can leave it without one only before anything is added to it, so it cannot be torn as well.

**Test.** `TestAManifestThatIsHarmedWithItsReceiptLeavesNoHole`; the mutant is `manifest-without-receipt`.

**Cost.** None.
