# Only an operator gives up a disk

## The problem

A region that started on empty or restored disks recovered by itself. It took back what the other regions had of its stream, began a
new epoch, and so closed the times of any writes that had never left it. If its real disks still existed, those writes had a surviving
copy and were lost all the same ([F10](bugs/F10-surviving-copy-deleted.md)). One mistake was enough: attaching the wrong volumes.
Clones with the old hosts' identities went on in the same way ([K18](bugs/K18-clones-replace-a-region.md)).

Two promises conflicted. P3 says that no write is lost while a copy survives, and P35 said that such a region recovers unasked.
Nothing inside the cluster can tell a destroyed disk from one on a shelf, so one had to give way, and to lose no write matters more.

## The rule

A shard waits once, before its log is founded again (`recovery/lost.go`). Nothing has been written by then, so machines can restart and the right disks can
come back in any order. It waits if lost disks could be a quorum. A disk is lost if it is empty, if its memento shows it to be behind, if it has missed a founding
in which it had a vote, or if it is among a quorum that lacks something known to be committed. `strike` on a running machine ends the wait.

The last kind of evidence is mostly in other regions, and [is fetched before the founding](#asking-before-the-founding). The first design got it only afterwards,
and so had a second wait, before the region resumed. The next three sections are about that design, whose second wait is gone.

## Options

| option | verdict |
| --- | --- |
| Recover unasked, and redo the writes if the disks return | What the last release did. It cannot redo a strong write, a key that was written since, or anything if the disks return one at a time |
| Wait only for empty disks, and reuse the order for replaced hosts | A prototype. It missed snapshots, and made an operator say that a running machine was powered off |
| Wait whenever most disks are unproven | Every power cut would need an operator |
| At the second point, take nothing back until the order comes | The evidence would stay in the reports, but only the leader would know it, so a follower could still pass on a false `trust-disks` |
| Compare how far time is closed, and not writes | A leader closes time by its lease, with no entry, so after a plain power cut the others are up to 200 ms ahead |
| Let the order lapse after two minutes, as `trust-disks` does | A large refill outlasts that, and a second mistake within it would pass |
| **An order lasts until the log has recovered, and names the process (built)** | One command covers the strong log and then the regional ones, however long they take |
| Have new nodes refuse an old proposer's bootstrap | Not built. Old members still promise, and their promises then look like a recovery that was accepted. A shard with a node of the last release is as safe as it was |

A struck machine does not count towards the quorum of lost disks. Each write that is lost has then still had one of its copies given
up by an operator, and the stakes of that strike say so.

A wrong guess: that a doubt which no word can end always means a lost disk. Two machines that have missed a struck lone voter's log give one too, and
the simulator showed them waiting for nothing. The second wait is therefore skipped if every disk was known to be behind at the founding.
A fresh seed then found the same with no strike, when a lone voter restarted as the other two returned. So the stream must also have a write beyond what the log had kept.

Another seed found a needless wait before the founding. A proposer records no promise, so if it loses power between the register and its own entry, it seems to have
missed its own founding. It is not counted while that may be so.

A new cluster is all empty disks too. It is told apart because no register, log or memento shows a founding. If its first founding is cut
short, the disks that promised it have a promise pending, and count as accounted for.

## Evidence about a disk holds for all its shards

An independent test on real processes rebooted a region on snapshots. One shard of four had sent a write since, and waited. The other three began
a new epoch on the same disks, and 18 of 24 acknowledged writes were lost when the real disks returned. The last release's redo had kept them.

| option | verdict |
| --- | --- |
| Each shard waits for its siblings to resume or to wait | They would wait for each other. A follower must be able to tell that its shard has compared |
| Hold every shard of the region | A shard on other machines would wait with no evidence against its disks, which P40 forbids |
| Spare bits in the frontier's message | It reaches only the aggregators, and is a new message in all but name |
| **Send the other regions' answers to every replica, and post each finding for the machine (built)** | No new message, so it holds at version 4. That is complete where every machine has every shard |
| **Members also tell each other, from version 5 (built)** | In a larger region the leader may be the one member that lacks the shard with the evidence |

At first a shard waited only if two of its disks were suspect, and named only those. With five machines on snapshots, a shard with one suspect went on and lost its
unsent writes. One suspect is now enough, and all holders are named, which is also less code. The price is a needless wait beside a shard for which an operator is needed anyway.
A word for a suspect disk is not passed on.

At first only the leader was told, and it counted only followers that were alive. An operator who stopped the named machines one at a time so took the evidence away,
and a shard resumed on its snapshots. Every member now keeps each other's last suspicion, until that one's siblings have all compared or the shard has resumed.
After a plain power cut, a shard now resumes when the slowest of its siblings has both answers. The frontier needed all of them anyway.

## Four more ways past the wait

The same test found these, each with writes lost.

| what happened | cause | fix |
| --- | --- | --- |
| A reboot ended the wait | Only the memento knew that the disk was behind | The verdict goes in the row that already marks a log which was given up, so no format changed |
| Two snapshots beside a lagging third disk went unnoticed | The third had the best log, so no write came back from abroad | Two unproven disks that lack an entry which the third has applied count as behind. Only one need have gone back, but nothing shows that |
| Real disks that returned one at a time were overwritten | Each joined the log that had been founded on the snapshots | The leader changes no vote while it waits, so none can join |
| A drain made the wait forget two machines | It asked only for the present roster | The same |

One more followed from reading. The second wait comes after a founding, so a third machine with no other disk to go back to kept a log that outranked the two real ones.
The strike that status then asked for lost their writes. That member now sets its log aside and starts empty, if a quorum continues the log that the
founding went on from, and nothing in its own has ended the doubt. A first attempt required that it had applied its whole log, which a leader that has just lost its followers has not.
A second left the unapplied founding in the member's list of changes, so that it gave its log up again for ever.
It goes by the latest splice only, so a second founding on the snapshots defeats it. That is open.

## All nine disks

With all nine emptied and rebooted, no register is left, and the shard looked like one of a new cluster.

| evidence | verdict |
| --- | --- |
| That other shards have run | In a new cluster they may run before this shard's last machine has started |
| The frontier | It may pass a shard that has yet to be founded |
| A flag in the shard map | Every new cluster would change its map in its first seconds, and much relies on a founding map's staying as it is |
| **Each other machine notes that the strong log has had a leader (built)** | One probe and one row for each shard that it does not hold. A strong log already hears every outsider before such a founding, so the word cannot be missed |

The row and the word are of version 5. The map's own shard needs nothing more.

## The redo goes

The ground given here was wrong, and [version 6 has a redo again](holes.md).

The last release could redo some of the writes that a recovery had given up, if the region's own disks came back. Every way to that now passes
an operator: the returning disks have missed a founding, and their rewind counts as going back. In the usual case the operator has already been asked
once before, and was told that the writes would be lost. A mechanism that brings some of them back, key by key and without their causes, was not worth keeping.

It cannot all be deleted. A log of version 4 begins a redo as it applies a copy, and an older leader may propose its commands, so every replica must still apply
them alike. That part is frozen, and eight logs that the last release recorded hold it to the same rows. A leader of this release only walks such a redo
to its end, leaving every key aside, since the shard collects no tombstone until then. Version 5 begins none, and ends one that is under way.
The leader's half is gone, with its scripts, and so is the storms' excuse for a write that was missed and then came back.

## Asking before the founding

The second wait left five ways to lose unsent writes. All had one root: the evidence came after the founding, and by then the founding outranked the real disks.

| what happened | with one wait |
| --- | --- |
| Two snapshots beside a third disk whose checkpoint was older than they were | Each member is compared with the other regions, and not only the best log |
| The only shard with evidence lacked a machine, and could not start | Evidence needs no leader, and no more members than lack the write |
| A second founding on the snapshots defeated the third disk's giving way | There is no founding |
| Real disks returned one at a time after a reboot, and joined the snapshots' log | There is no log to join |
| A suspicion from a sibling was only in memory | The same disks give the same evidence again, and a disk that was named says so itself |

`holdsVoters`, `yieldsToEarlierDisks`, `knownAtFounding`, `WentBack`, the findings message and the second kind of blocked status went with it.

**Comparing a log that has not been applied.** Other regions know writes by their stamps, and a stamp is given only as an entry is applied. A log without a leader has up to ten seconds of entries that it may not apply.

| option | verdict |
| --- | --- |
| Send each batch with its place in the origin's log, and store that | A new format, so no cluster at version 4 would have it |
| Apply the entries to a second machine | Exact, but it reads keys in the core, and doubles the time of every recovery |
| Compare with the lease in the last entry | It misses the writes of the first 200 ms after a snapshot |
| **Follow the stream's clock through the entries, without applying them (built)** | `regional.Outlook` is an upper bound within a few microseconds a command. The answering side uses it too, for batches that it has yet to apply |

**Who answers.** Leaders already send reports to a region that is silent, so at first no question seemed to be needed. But after a power cut of all three regions none has a leader,
and each would wait for the others. So any member answers, and a leader or a majority is enough. The question is the census that outsiders already get.
Its answer and a probe's each have a new last field, which release 18d0064d does not read. The rule therefore holds at version 4, with no gate.

**Siblings.** A log posts for its machine only what it has found itself, so a suspicion cannot spread or keep itself alive. Empty disks are not passed on, since each shard sees those for itself.
One suspect makes a shard name all its unproven disks, and each then marks itself. Without the mark, putting back the one suspect disk let the shard go on with two snapshots.
A first version marked any disk that was present during the wait. A real disk that came back early then counted as a snapshot, so the mark now goes only to the processes that were named together.
A second marked only in shards that waited for a sibling's sake. On real processes, the first real disk's checkpoint exposed the others in every shard, so the shard with the first evidence
named its members only then, the real disk among them. An independent test then lost writes by the same gap, with two snapshots and an empty disk: the evidence left with the first snapshot.
Every wait now marks. When a fresh seed left needless marks, the first guess was a race, and a delay before marking was built. The cause was that an earlier host was recognised only from a checkpoint, so the delay went again.

**A snapshot beside two empty disks.** The shard waited, and named only the empty ones, since the third might only have lagged. The first real disk to return was a laggard's.
One lost disk was then left, so the shard went on, and an independent test lost 30 of 30 unsent writes.

| option | verdict |
| --- | --- |
| Every wait names all its unproven disks | It would also catch a snapshot that lacks only unsent writes. But a sound disk beside two empty ones would always be marked, so one real disk more would not end the wait |
| Count the third as exposed | Its siblings would wait too. In a larger region, a laggard would stop shards that have lost no disk, until an operator gave a word |
| Name it if this log lacks a sent write | It misses a snapshot that only a sibling shows |
| **Name it if any log on its disk lacks a sent write (built)** | `mayBeSnapshot` begins no wait, and only adds a name to one. A power cut is therefore as it was |

The price falls on a true laggard beside two empty disks. It is marked, so the shard needs both real disks, or one and an operator, where one used to be enough.
A snapshot that lacks only unsent writes still goes unnamed there.

**Earlier hosts with their mementos.** A region that went back to all its old machines had no unproven disk to check, and the second wait had been all that caught it.
A member whose name is seen to have voted on another machine now counts as a lost disk.

## What no rule can see

Take the disks, mementos and messages of a run with snapshots. If a run with only power cuts and slow machines can produce the same, every rule must act alike in both,
and in the second P35 and P40 demand that the shard goes on by itself. Such a run exists unless some quorum lacks a committed entry:

- **Only unsent writes are missing.** Let the region lose power as the snapshots were taken. A third disk's later entries, beyond its checkpoint, are those of a leader whose followers' disks had stalled.
  A commit index in every entry would narrow that case, at a cost to every write. It needs a cut that began before the snapshots, and the third machine's loss within seconds of them.
- **One running member lacks a sent write.** Let it have lagged, and let the members that are absent or empty have had the write. If all the others are absent, to wait for them is safer
  and P40 forbids it, so the siblings wait a minute.
- **The evidence is against other machines.** Let only those have been restored.

Clones that also copy the disks are two machines with one identity and one state.

The converse has a price. If two members lack a write, one may be a snapshot and the other a laggard. Nothing is then at risk, but the disks are those of a run with two snapshots, so the shard waits.
Seed 40001961 met that, once in 2,500, and was reported as stuck. The simulator's operator now strikes the one snapshot in such a pair, having checked that both logs really end before the third's.
`TestASnapshotBesideALaggardWaitsAsTwoSnapshotsDo` plays both runs.

That operator is still too sparing for one case, so seed 62000001 ends as stuck at 18725882. One shard names a snapshot and a laggard, and the operator strikes only the snapshot. The laggard stays marked, so a second shard
then waits for it and for the third machine. With a strike of both names that `status` gave, the seed passes. [The manual](../docs/troubleshooting.md#lost-disks) describes this wait, and the operator [now recognizes it](bugs/T100-operators-struck-too-much.md).

## Needless waits

At `bfb7f2fe`, 4 of 4,680 fresh seeds asked for earlier disks although at most one had been replaced. There were two causes.

| seeds | cause | fix |
| --- | --- | --- |
| 9100879, and 9200074 and 9200595 with `--upgrades` | An earlier host of a name was put back beside a laggard. Both lacked what the third had applied, so both were blamed | The third's log shows that the name has since voted on another host. That disk is then known to be old, and explains the lack |
| 9100055 | A founding was entered in the register and then dropped for an ordinary bootstrap. After a reboot its proposer, which records no promise, seemed to have missed the founding | A bootstrap's entry in the log counts as a promise does |

## Cost

A region that really has lost its disks is down until someone runs one command. Every recovery from a power cut takes one more round trip to the other regions.
An order used to end with its recovery too. With one wait, a process that has recovered is proven and needs none, so that rule went.
An order lapses with a reboot, so a power cut just as the founding is written may have `status` ask again.

## Tests

`sim/lost_disks_test.go`, `recovery/lost_test.go`, `recovery/check_test.go`, `regional/outlook_test.go`, and `wrong-disks` in both `verify` and the standing check. In every other run a simulated operator
gives the order when status asks, but only if one of the named disks was in fact replaced, so a needless wait fails as a stuck cluster.

## Asking only once the marks are durable

`TestARegionOnSnapshotsWaitsUntilItsOwnDisksReturnOneAtATime` failed in 2 of 20 runs on a crowded machine. With two real disks back, `status` still named all three machines, and offered
`trust-disks`. Nothing was lost. `status` showed a wait as soon as one member of one shard had decided on it, and the test swapped a disk within a tenth of a second. A shard that
then made its first marks named the real disk too. `TestDisksThatReturnAsSoonAsStatusAsksNeedNoOrder` acts in the very millisecond, and without the fix it failed so in at least 11 of 30 seeds. With it none fails.
A first script, with two shards, cut the power of all three machines at each swap, and did not show it.

| option | verdict |
| --- | --- |
| Each member reports its wait only once its own mark is durable | The shards that have yet to decide are the trouble, and they are on other machines too |
| Report a wait only after a second | A loaded machine takes longer |
| **Each member says whether it may yet mark, and `status` gives no remedy while one on a named machine does (built)** | The wait itself still shows at once, and `strike` works as before. A log that waits for absent machines does not count, so it cannot hide the remedy |

The shards' own rules are unchanged. An operator who swaps a disk without asking `status` can still get a real disk named, which costs an order and loses nothing.
