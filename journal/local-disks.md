# A reboot is not a restore

## The problem

A memento is in shared memory, so every reboot left a disk unproven, in case it had been restored from a snapshot. That one rule caused all or part of seven stalls:
K44, A11a, P38, A48, K30, A7a and C5h. The worst is a region that loses power during a cut, and then refuses everything until the heal. An instance's own SSD has no
snapshots, so on most fleets the rule guarded against nothing. No machine can know that of its disk, but its operator can.

## Options

| option | verdict |
| --- | --- |
| Believe every disk, as most Raft stores do | A region on snapshots would give stale reads. The default has to be the safe one |
| Take the declaration for a standing `trust-disks` | A word ends a doubt but still records it, so every power cut would begin an epoch, and rule 2 and lone voters need a proof |
| Map the memento's file on the data disk | It changes with every append, and would need a sync of its own before each acknowledgement |
| Call any unproven disk proven, and keep nothing | The machine would have a new life, so the others' logs would refute its proof. It would also forget a proof that it had forfeited |
| **Keep the memento's rare changes in a row beside the log (built)** | The log's own end stands for the field that changes with every entry. The row is written a few times for each start, and never for a request |

A model that only let simulated mementos outlast a reboot had suggested that little more was needed. Five things were:

| hazard | rule |
| --- | --- |
| A member whose disk has hung promises from memory. After a reboot it would have proof and no promise, and could go on alone beside a slot that had been filled | A member with a row promises only on disk, and says so, so that no bootstrap counts on it |
| A forfeited proof must be gone before a join or a prepare erases the sign of the machine's successor | Both wait for the row |
| A process that ignores the row leaves it stale: one without the declaration, or one of the last release | The first deletes it. It is not written before version 5 |
| The wrong volume is attached for a while, votes in the strong logs, and the right one returns with its row | A declared machine takes a new life on an empty or older disk, so the others refute the first as they do an earlier host. An independent test showed that a copy which the memento proves needs one too |
| A process that was resumed from a snapshot of memory blanks its mementos, which now looks like a mere reboot | It marks them void |

The row also names the host, and a [seal](bugs/D4-files-put-back.md) in the log's folder. So the likeliest false declaration, a folder that is restored with `cp` or `tar`, does no harm.
The device's number is left out, since it can change at a reboot.

## What it cannot see

`--powered-off` used to mean that a machine would return without proof. A declared disk returns with it. If a quorum of disks that were given up comes back together in a cut,
nothing tells that from the power cut that this is for. The manual and the strike's own text say to turn the setting off first.

## What it cures

The marked tests of A11a, P38, A48 and K30, two of K44's, and one each of A7a's and C5h's now also run on declared disks, and pass there.
Three more never reach the recovery that they are about. K44 stays for snapshots and emptied regions, and C5h for disks that have no room to compact.

## Tests

`sim/local_disks_test.go`, the mutants that start with `local-`, and `simulate --local-disks`, in which a third of the seeds also drop the declaration at some starts.
`TestARegionOnLocalDisksServesAfterAPowerCutInACutButNotOnCopies` runs real processes.
