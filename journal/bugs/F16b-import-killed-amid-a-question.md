# F16b: A killed import could leave an empty string that its repeat would not replace

**Found by** a reading of [the import's fixes](F16-import-missed-keys.md).

**How it showed.** In a test that leaves a key as such a kill does. The repeat named the key as a conflict, and failed.

**Cause.** If some clock says that a deadline has passed, the import writes an empty string with that deadline, and deletes it to see whether it was still there.
With a fast clock the string is live. After a kill between the two writes, the next run took it for a client's.

**Fix.** A string with a deadline now has an intent on disk, as a collection has. A run that inherits a key's intent, and finds an empty string with a deadline there, overwrites it.
Until then a reader can see that string, as it can see half of any other key.

**Test.** `AKillAmidAQuestionAboutADeadline` in `TestImportAndExport`.

**Cost.** One small file for each batch that has deadlines. [F16r](F16r-import-kept-deleted-keys.md) has the time for both changes.

**What the fix brought.** An independent test found two faults. A client's own empty string was overwritten, whatever its deadline. That must now be the source's
(`TestAClientsEmptyStringIsNotTakenForTheImportsOwn`). And a run with another `--prefix` said that every key with an intent had left the source.
It now leaves those to a run that selects them (`AHalfWrittenKeyThatHasGoneIsNamed`).
