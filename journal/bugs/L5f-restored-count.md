# L5f: A restore counted a key that it had left out

**Found by** a review of [L5d](L5d-two-restores.md)'s fix, and then shown on real processes.

**How it showed.** A backup had two keys, and a third by the reserved name `tidemark:restore-in-progress`. The restore wrote two, and said `Restored 3 keys`.

**Cause.** The count was the manifest's. Only the nodes knew that they skip that name.

**Fix.** The program notices the name as it sends the keys. It says that the key was left out, and does not count it. What is written has not changed.

**Test.** `TestARestoreDoesNotCountTheKeyThatItLeavesOut`. It has no mutant, since the table is for tests in the simulator or beside the code.

**Cost.** A comparison for each item.
