# K26: With no free block, the log store could not free its old segments

**Found by** reasoning, and then shown in a test.

**Cause.** A segment is deleted only once a new manifest omits it, and that manifest is a new file.

**Fix** (`logstore/ballast.go`). The store keeps a file of 64 KiB, and deletes it to make room for a manifest that frees a segment. It makes the file again
before any new segment. An earlier release ignores it. Overwriting the manifest in place would need a new format.

Another program that takes each block as soon as it is free still wins. The node then goes on once that has been stopped and its files removed.

**Test.** `TestOldSegmentsAreFreedOnADiskWithNoFreeBlock` never ended without the fix. `TestEveryFileOfTheRingIsMissed` now passes over this file, which holds nothing.
