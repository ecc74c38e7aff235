# F14c: `import --replace` overwrote a count that had open reservations

**Found by** a reading of [the fix for counts](F14b-import-over-reservations.md).

**How it showed.** In a test on real processes, a line with text replaced such a count, and the import exited with 0. The reserved stock then had no count to return to.

**Cause.** The import looked for reservations only if the new value was a count.

**Fix.** It also looks if the value that it would replace is one, and names the key.

**Test.** `OpenReservationsAreNamed` in `TestImportAndExport`.

**Cost.** As in F14b, for those keys too.
