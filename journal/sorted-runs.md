# Sorted runs for a table's keys

## The problem

At twenty times its caches, a node on three cores failed at 22,000 requests a second. In a scale model of 1.5 TB, Pebble wrote 20 bytes
for each that was added, and a fetch cost 113 µs, of which the system's read was about a tenth. Tuning bought cheaper fetches or fewer
writes, but not both. A prototype of sorted runs wrote 7.6 and fetched in about 22 µs, but had no recovery, views, scans or full disks.

## The design

[docs/storage.md](../docs/storage.md) has the format. These were the choices.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where is the list of files? | In Pebble, in the checkpoint's own batch. | A manifest of our own needs a second commit, and rules for when the two disagree. |
| What does a reader see? | A version: the tables and a Pebble snapshot, taken together between two of Pebble's commits. | Reading Pebble live would show a checkpoint's mark before its keys. |
| How is a span deleted? | The catalog drops the files, or narrows their bounds. | Range tombstones would burden every search, and the core only ever deletes whole tables. |
| How does a 50 GB base merge? | In steps. Each moves a prefix of the inputs to the output, and is a state like any other. | One long merge needs twice the room, is lost at a restart, and holds up the tiers. |
| How does a folder convert? | Writes go to runs at once, and Pebble counts as the oldest run until one sweep has passed. | Switching table by table needs a list of Pebble's tables, and a way to catch the writes made during each copy. |
| How much is garbage? | 64 sampled rows are looked up in the newer runs. | The size of the upper runs misses deletions, where a small row replaces a large one. |
