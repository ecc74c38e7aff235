# Erasing deleted values from the files

**Problem.** A deleted value was still readable on the disks 33 minutes later, and nothing bounded that. A marketplace must be able to erase a user.

**Where a value lingers,** by reading the code, and then by searching for a marker.

| place | what lets it go |
| --- | --- |
| a key that has expired | its keeper, which is one region, and which only that region knows of |
| the strong log's copy of the key | the collection of its tombstone |
| that copy, if a weaker write has replaced the value, or has followed the `DEL` within seconds | **nothing did,** short of another strong request for the key |
| the streams between regions | their trimming, and then only with the last record of a row |
| `ONCE` replies | two turns of the ledger |
| Raft's entries | a checkpoint, once a later entry has said that all members have them. A quiet log kept its last for ever |
| the ring of segments | being written over, which a quiet node may never do |
| Pebble's tables, and its recycled write-ahead logs | a compaction, which garbage of under a quarter never brings about |

**Options,** all reasoned about.

| option | verdict |
| --- | --- |
| Encrypt each key's values, and destroy its secret | The secrets are as many as the keys, so they need the same erasure. Every request pays. |
| Record the deleted keys, and rewrite only the files that overlap them | A shop deletes somewhere in every file each day. It would help the command, but needs a new record of every replaced value. |
| A log's command that forces each queue to let go | It would break the promise of `ONCE`, and cost an absent member a snapshot. |
| **Each node waits for every rule in turn, and then rewrites all its files** | Chosen. It deletes nothing that was not garbage, so a mistake in it can leave a value but cannot lose one. No request pays. |

**The design.** `replica.Eraser` has the order of the waits. Two of them act.

- Only the keeper's region knows whether an expired key has been reclaimed. So the eraser asks each region's leader, which answers
  with what it shows once it has nothing due. A key in constant use takes several steps, each filed under a later time, so there are seven rounds.
- It walks the agreed table beside the region's, outside the core, and makes a strong read of each key whose agreed value is outdated.
  The other remedy was to do that as tombstones are collected. That would miss plain overwrites, and put strong reads on the shop's path.

The stores then implement `purge.Store`. Nodes need no coordinator, and the operator's command only starts a round on each and watches.

**Cost.** A round comes about every 15 hours. On a store of 2.7 GB with 24 sublevels it wrote 5.3 GB. At 1.5 TB, writing the store once would be 28 MB/s on average, by arithmetic.

**What is left.** Pebble has no call that starts a new manifest, and the old one names the first and last row of each old table. [A purge now fills it](bugs/S101-members-in-the-manifest.md). The
ledger tells a reply that may quote a value by its having a string, so the id that `XADD` returns also made an erasure wait, until [S5](bugs/S5-erasure-began-again.md).
