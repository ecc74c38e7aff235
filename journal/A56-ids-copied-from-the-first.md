# A56: A copy that is interrupted starts its ids again (open)

**Found by** reading `applyCopyRows`, and then reproduced by a developer's script.

**How it shows.** A region copies a shard's table, of 3,000 writes, while its leader restarts every 8 s. If those wrote 3,000 keys, the copy ends within 40 s.
If they had 3,000 `ONCE` ids, it had not ended after 20 restarts. It ended 15 to 40 s after they stopped. It has not been seen on real processes.

**Cause.** A copy's keys continue from any later checkpoint, since a key has the same name in all. Its ids do not, so one transfer must bring them all.

- An id's row is named by its generation first, and each ledger numbers those for itself. Another checkpoint may have the same id under an earlier name,
  so to continue from a name could skip an id, whose repeat would then take effect again.
- A merge straight into a table must take all the ids of each checkpoint as doubtful before any of its rows (`ForeseeIDs`), since those rows stay if it is given up. So every transfer begins with them.

**Why it is open.** Nothing is lost or wrong, and the copy ends once it is left alone. Neither fix is simple, and a mistake in either would apply a write twice.

| fix | what it takes |
| --- | --- |
| Continue from the name if the ledger is the same one | Proof that it is: the same region, table and history of its log, even after a restore. It does nothing for a merge, or for a change of source |
| Send the ids in the order of their keys, each key's beside its rows | This mends both, but a transfer is now a scan of one span. It would have to join three, and the rules by which an id is doubtful or confirmed would all change |

**Tests.** `TestACopyOfManyIDsEndsThoughItsLeadersRestart` and `TestAMergeOfManyIDsEndsThoughItsLeadersRestart` are expected to fail. The same scripts with many keys pass.
