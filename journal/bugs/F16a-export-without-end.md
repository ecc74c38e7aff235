# F16a: An export could retry one key for ever

**Found by** a review of the code.

**How it showed.** In a test, an export whose reads always failed within one wide key never gave up.

**Cause.** Progress reset the count of failures, and positions were compared by a pointer that each attempt made anew.

**Fix.** They are compared by the key.

**Tests.** `AnExportThatAlwaysFailsInOneKeyEnds` in `TestImportAndExport`.

**Cost.** None.
