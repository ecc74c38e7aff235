# K23: Data from 8e9f96d may keep a wrong count, or lose an `HDEL` (it does not)

**Found by** reading three earlier pages of this journal. Each gave one suspicion.

| suspicion | outcome |
| --- | --- |
| The counts of elements that [L32](L32-borrowed-names.md) garbled stay on disk | No release wrote any. That fix, e8194e6, is an ancestor of 8e9f96d, the first release whose folders still open |
| A purge takes [one kind of `HDEL`](../versions.md) for a publication, and drops it | It drops no removal of a field. See below |
| A count that [L35](L35-spent-tally-in-a-copy.md) made wrong stays so | Reproduced in the state machine: one region reads -4 and another 1, also after the upgrade |

**The `HDEL`.** At 8e9f96d, `deleteFields` puts the write's own stamp on every live field that it names, however full the hash is, and such a record is never taken for a publication.
The one that is misjudged found no field, and answered 0. Its only effect was to discard a value of another type that the hash hid, which was itself [a bug](F13-hidden-type-destroyed.md).
Without it that value shows again once the hash is emptied, as the manual says that it should.

**Why no region can mend the count alone.** The region that reads -4 has a tally with a total of 2 and a reset of 6. `INCRBY 6`, `DEL` and `DECRBY 4` leave the same cell, and there -4 is right.
The writer's region has the same total and an older reset, as a region has that lags behind a `DEL`. So an upgrade that changed either would spoil a sound count.
Nor can version 2 take the new rule, since its logs must replay to the same rows. From version 3 no such count is made.

**Wrong guess.** From that we concluded that no upgrade can find such a count. But the regions disagree, and replicas that hold the same writes never should.

**Fix.** `upgrade` freezes a shard in all three regions, brings the three copies to one cut as a backup does, and lists the integers that differ. The operator sets them.

| question | options, and the choice |
| --- | --- |
| When? | After the version is active, an interruption would skip the check for good. Before the floor rises, a node might still run the earlier release. So it comes between the two phases, and every cluster passes there once on its way to version 5. |
| Go on after a difference? | A list in the output of a command that succeeded is easily missed, and could not be had again. So the upgrade stops, and its repeat confirms the mending. |
| Which clusters? | The founding version is recorded nowhere. But the fault needs a copy from a region that went back, and such a region begins a new epoch, which every stream's lineage keeps count of. Shards that are still in their first epoch are not read. `--skip-counts` is for an operator who knows the rest. |
| Mend it unasked? | Two regions that agree need not be right: the writer's region may be the only one that is. Only the application knows. |
| Expiry? | Each region removes an expired key at its own time. So a count that one lacks is no difference, and one that differs must do so in a second reading. |

**Cost.** On nine processes that shared three cores, `upgrade` took 0.3 s with no shard to read, and 0.8 s with 100,000 counts in six shards that had all recovered.

**What it cannot find.** A count whose wrong value has reached all regions, through a restore or a later copy of a whole table. Nothing tells that from a right one.

**Tests.** `TestASetMendsACountThatAnEarlierVersionsCopyMadeWrong` makes the fault in the state machine. `TestOnlyCountsThatDifferAreListedAndOnlyAfterARecovery` runs the comparison on a busy
cluster. It alters two counts on their way to the tool, since the fault itself has never been produced on real processes.
