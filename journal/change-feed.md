# The change feed

**Problem.** A search index that was fed by scanning saw 10 changes of 100. A feed must give every key that changes, for a day,
through failovers and moves. It must say so when it cannot, and cost little.

## Where changes are kept

The first three options were only reasoned about.

| option | outcome |
| --- | --- |
| keep the streams for a day | They hold values, and grow with every write. A span or a copy brings changes that are in no stream. |
| scan for rows whose vectors are beyond the cursor | Nothing to store, but each poll reads the whole shard, and a deleted key is lost with its tombstone. |
| an index with one row for each key, moved at each change | The least room. But the key's head must store its place, which is a new row format for all, and each change becomes three rows in Pebble in place of one. |
| a list of keys in packed rows, merged in memory between checkpoints | Built first ("Add a change feed"). A write reads nothing, and the busiest key takes one entry in each checkpoint. But so does a key that is written only every ten seconds: 8,640 entries a day. |
| **the same, compacted in the background** | Chosen. A pass keeps each key's last entry, once the list has doubled. With 3,000 keys changed in each of 100 checkpoints, it stays under 5 entries for each, where the list alone has 100. |

Replicas save and compact at different times, so their rows differ. That is safe because dropping an entry whose key has a
later one changes no reader's set of keys. Positions are in the header, which the simulator compares between replicas.

Compaction has a price: a busy key's entry keeps moving to the end, so a reader that is always behind does not get it until
the key rests or the reader catches up. Without compaction that reader would fall a day behind, and start again.

## What a cursor says

A cursor is a history's name, a position, and during the listing the next key. So no node keeps anything for a reader, and a
listing outlasts a failover, which [SCAN's bookmarks](scan.md) do not.

- **The name is random,** and comes from the leader in a command. The first idea was to count the breaks. But disks that go
  back twice to one snapshot count alike (`TestAFeedRestartsEachTimeItsDisksGoBack`).
- **Any recovery in doubt ends a history,** even if it then finds that nothing was lost. It seemed enough to restart only the cursors
  beyond the point that was recovered. But a reader with an earlier cursor may have read a later value, which is now gone.
- **A position is also a time,** by the log's own count of elapsed time, so no wall clock can age a cursor. One entry adds at
  most 30 minutes. Otherwise the first write after a quiet week would expire a cursor that was given a second before.
- **The prefixes are in the shard map,** and each leader passes them to its log. [Strong-only prefixes](strong-only.md) are in each node's
  file, which would not do here: replicas must record the same keys from the same entry on.
- **Rights are as for SCAN.** Filtering by rights was the other choice, but a user whose rights grew would silently lack the older keys.

## A stop of `tidemark dev`

Every cursor restarted after one, because the supervisor deleted its nodes' mementos, and so each start was a loss of power.

| option | outcome |
| --- | --- |
| a chain of histories, each with the position at which the last one ended | Not safe, for the reason above: a folder that has been restored looks just like one that was only stopped. |
| keep the mementos in the folder | The same: a restore would bring them back too. |
| leave them in `/dev/shm` | Safe, but each throwaway cluster keeps a page for each node until the next boot. |
| **set them aside there, tied to a file in the folder** | Chosen (`memento/shelf.go`). Any start removes those whose file has gone. A reboot or a restore still restarts the feed. |

## Cost

These are single runs, with one node in each region, on four cores of a busy machine.

- With the feed on for every key and no reader, at 50,000 of the shop's requests a second, it was 3.0% of a node's CPU profile:
  0.23 s of 7.67. That leaves out Pebble's work on its rows. `scripts/benchmarks feed` compares whole rates, with readers.
- After 200,000 keys had each been written six times, with checkpoints between, a cursor from before got 440,744 entries and not 1,200,000.
- A reader in Python listed those keys in 1.5 s, and followed one change of each in 1.0 s.

## Mistakes

The compactor first went on from the name of the oldest row that it had read. A rewritten row can end before that name, so the
next step met it, took its keys for repeats, and dropped them. The property test found that on its first seed.
