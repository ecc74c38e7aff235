# F47: A rewind kept what it dropped on one disk

**Found by** an independent test of the operator's tools, as a lead, and then shown in the simulator.

**How it showed.** A region returned on its own disks, with a write that [a recovery had gone on without](F10-surviving-copy-deleted.md). Three disks had that write, and after the rewind only one did.

**Cause.** Only the leader set its stores aside. Its copy is complete, since it has every committed entry. But the loss of that one disk then took an acknowledged write, though the other machines that had held it were sound.

**Fix** (version 4, `stream/aside.go`). The leader asks its followers to set theirs aside too, and waits for one. A follower answers only with a copy that it began after it had applied an entry of that term.
A lone voter, and the only machine of a trial region, wait for nobody.

| option | verdict |
| --- | --- |
| Each member makes a copy as it applies the rewind | Not built. Applying cannot wait, so the copy would race the next checkpoint |
| Wait for every member | Not built. A dead machine would stop the repair |
| Count a follower's copies from when it is asked | Not built. Shards ask at different moments, so each would use up one of the eight names |

**Cost.** Up to three folders `struck-N` in place of one, with much the same writes in each. The repair waits if no follower has room for one. Nothing is on a request's path.

**Test.** `TestARewindKeepsWhatItDropsOnTwoMachines`, with the mutant `rewound-twice`.
