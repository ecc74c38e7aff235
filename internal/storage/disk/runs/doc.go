// Package runs is the state store of a node. It keeps each table's rows in sorted files that never change, and leaves
// all other rows to Pebble. docs/storage.md gives the format, and journal/sorted-runs.md the reasons.
//
// The core's cache and log already do a memtable's work, so a checkpoint of a table simply becomes a run. A table is a
// stack of runs, in which a newer row hides an older one, and merges keep the stack short. Every block index is in
// memory, and so are the filters of all runs but the oldest, so a search usually reads the disk once.
//
// Three rules make it safe:
//
//   - The catalog, which says what files make up each table, is in Pebble. A change to it is part of the same Pebble
//     batch as the other rows of the write that caused it. So a write is atomic, and this package has no log to replay.
//   - A file and its folder are synced before the catalog names it. A file that the catalog does not name is rubbish.
//   - A file is removed only when no version uses it, and a version is replaced only once its successor is durable.
//
// Keys from "\xff\xff\xff" on are the catalog's, and a user of the store must not write them.
package runs
