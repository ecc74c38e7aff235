# F16r: A repeated import kept keys that its source had deleted

**Found by** an independent test of [the import's fixes](F16-import-missed-keys.md), on real processes.

**How it showed.** An import was interrupted, and 300 sessions were deleted in Redis. The same command then exited with 0, and 51 to 62 of them were in the cluster.
A line that was taken out of a file between two runs fared the same.

**Cause.** The second run started again, but looked only at the keys that the source still had. Nothing recorded which keys the first had copied.

**Fix.** Before a batch is written, its keys go into a Pebble store in the state folder, with the numbers of the run and the batch. At its end, a run looks up in the cluster
every key that neither it has met, nor a run from whose position it went on. It names those that are there, and fails. The folder stays until they are gone,
so a script that repeats the command cannot get past them.

| considered | why not |
| --- | --- |
| Delete them under `--replace`. | A key also leaves Redis when it is evicted, lost in a restart, or removed to make room because it has been copied. The cluster then has the only copy. |
| Scan the cluster, and ask Redis about each key. | That cannot tell the import's keys from the cluster's own, and a pipe cannot be asked. |
| Keep the keys in a plain file. | To compare two runs takes memory for all their keys, or a sort on disk. |

An import that has run to its end leaves no record. A later one is a new import, which adds keys and mirrors no deletion.

**Tests.** `AKeyDeletedBetweenRunsIsNamed` and `ALineRemovedBetweenRunsIsNamed` in `TestImportAndExport`.

**Cost.** The state folder holds every key's name, and each batch takes one more sync. On three crowded cores, in turn, 40,000 keys with deadlines took 3.1, 3.8 and 4.0 s, against 2.9, 3.1 and 4.2 before.
