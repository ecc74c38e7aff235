# A region that may have lost history

*When a region may serve is now as in [refusing until the disks are proven](refuse-until-proven.md), and the seal is gone. The copy is as below, with [two changes](backlog-overflow.md).*

**Problem.** Two requirements collide. A cut-off region that restarts whole must serve with no outside help. A
region whose disks all went back must not answer until it has caught up. From inside, the two look alike.

**What it does.** After any founding the region asks the other two how much of its stream they hold, and takes back
what it lacks through the ordinary stream. If no stream can supply it, it copies a table. If another region is
silent for 1.5 s it goes on without it. Writes are numbered by their origin, so a region that later turns out to
hold more than the origin counts is copied from.

**Wrong guesses, in order.**

1. *One established region is witness enough for an empty one.* The other may have the latest write. An empty
   region now waits for both.
2. *Numbering finds every fork.* With slow clocks the new writes are stamped below what the others have closed, are
   never shipped, and the counts can match: silent, permanent divergence. Batches now carry the origin's epoch, and
   a collision makes each side copy the other.
3. *The token can tell.* A token whose local entry lies in the time that every shard skipped names a lost write, and
   is refused. But an eventual read or a merge gives it a later entry, and hides that. Three of 10,008 seeds (2949,
   5216, 6111) still got stale causal answers. We sketched tokens that remember what a merge hid; they do not fit in
   64 characters for three regions, and cannot protect a reader in another region.
4. *A node cannot tell an old disk from a current one.* Not in general, but it can tell a copy of its folder from
   the folder, by a file's inode and change time, which no program can set. That is how backups are usually restored.
5. *Copying both ways ends a collision.* It also brought back every value that had been deleted and collected since the snapshot. An
   independent check found that on real processes. The up-to-date side now takes only what the other has written since it went back,
   and the other waits until it can start afresh (`TestARegionThatRolledBackBringsNoDeletedValueBack`).

**Choice.** A founding at which most disks are empty or copied is *suspect*, and waits for both regions. The simulator's
whole-region rollbacks are now of that kind, and `--unnoticed` runs the other kind. What remains is a region whose
volumes are all rolled back while another region is out of reach. **That is an unmet corner of the causal promise**, not
a flaw in the test: a larger token could in principle catch it. [Tokens now catch most of it](rollbacks.md).

**Copy by merging, or afresh?** Merging resurrects values whose tombstones the source has collected. Starting afresh
loses what only this region has. It starts afresh exactly when all that it has is in the source or can be replayed.

At first, starting afresh emptied the table when the copy began. Seed 201934 had two regions copying the third when it lost its disks,
which left the shard's data nowhere. The rows now go to a second table, and the streams move only when the last is in. That also
removed the rules by which regions took turns to copy (`TestACopyGivesUpNothingUntilItIsComplete`).
