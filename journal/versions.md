# Versions: formats that move forward

## The problem

Every format was checked for equality, so each release stranded its users' data. The six commits after 8e9f96d did it once more: they
changed two headers, a stream record's trailer, the strong log's command numbers and one command's encoding, and raised five numbers.

Reading their diff showed a second problem, which no number covered. The logs hold commands, and each member evaluates them. The commits
changed what `Begin` and `Apply` do: the wait for accounts no longer aged, a write with no id was held to it, and `Settle` was gone. Members
replay from different checkpoints, so with new rules on old entries they would have ended differently, and nothing would have said so.

## Where the version lives

| option | what was wrong with it, or right |
| --- | --- |
| Branch on the release | Members differ during a rolling restart, and a replay differs from the first run |
| Branch on the shard map | A map reaches each member at another index, and can go back after a restore |
| An upgrade command in each log, and a version field in each batch, offer, publication and copy | The first design. Correct, but four fields and four checks, and each new kind of message must remember a fifth. Not built |
| **Each frame and each entry names its maker's version, and raises whoever takes it** | Chosen |

The version is carried like a logical clock. A node's is the latest that its map, its logs or any frame has named. A leader puts its
node's at the head of each entry, and the log is raised before the entry's commands. Whatever was made in a later version reached that leader
in a frame or from its own node, so the log is at that version first. That covers batches, offers, publications, copies and forwarded
requests with one rule. It costs two bytes an entry, and nothing in a frame, whose format byte already existed.

The price is that a command made in one version may be applied in a later one. So a released command number never changes its encoding.
The step from 1 to 2 breaks that rule for one command, which is safe only because that step stops the whole cluster.

## Replaying the first version

| option | |
| --- | --- |
| Convert each checkpoint on opening, and replay with the new rules | Members differ, as above |
| Have the old release drain its logs first | Impossible after a kill in a cut, which is when it matters |
| **Keep the old rules, behind the log's version** | About 110 lines, in `agreed/first_version.go` |

Half keeping them does not work. The list of repeated keys decides whether `Settle` leaves a mark, and its reads count towards an entry's effort,
which decides whether later commands of the entry are deferred.

The first version did not mark publications, and the purge must find them. A mark cannot be added afterwards, since other regions hold the same
records. But a weaker write always puts the record's own stamp on some cell, and a publication never does. The header keeps the last stamp
to which that test applies, so later kinds of write need not obey it. One write is misjudged: an `HDEL` with no id that deletes nothing, on a cart too full
for tombstones, which only retracts a value that the cart hides. A purge would drop that retraction.

## What the tests found

- The first run on 8e9f96d's folders set every state store aside as damaged, because the register's encoding had changed under the same
  number. A checkpoint that passes the store's checksums and does not decode is now a refusal to start, and changes nothing.
- Logs recorded from 8e9f96d's own simulator replay to the same outcome and header after every entry, also with a restart after each.
  The digests were computed by 8e9f96d's code, with only a recorder patched in.
- The test of the folders first took a client's timeout for a failure, and so failed with 45 processes on four busy cores. It now
  sends the request again, as it does after `UNKNOWN`, and runs fewer clusters at once. A wrong answer still fails it at once.

- The replay catches each of three old rules taken out: the wait's ageing fails 21 of the 70 logs, the list of repeated keys 6, and the unmarked
  publication 48. Without the test for unmarked publications, the struck cluster's repeated increment counts twice.
- 300 seeds with `--upgrades` passed. In 246 the upgrade finished, and in 258 an earlier release refused a disk.
- The killed cluster opens, and the backup restores, with all clocks 400 days early or late, so the fixtures do not age.

## What was not done

No kept log has a `Halt` command: the region that applies one is then emptied, and the recorder keeps only the last history. Control data is still encoded by hand, and not as protobuf. No row has changed yet, so there is no lazy migration of rows. The simulator's
later release differs only in its number, so it tests the gate and the spread of a version, and not two behaviours side by side.

## Running only version 4 and later

By 18d0064d there were 75 comparisons with a named version. About 30 of them served clients at version 2 or 3, or worked beside those
releases' tools. Each was a second way to do something, which every new change had to keep right, and two open bugs lived there
([F52](bugs/F52-dates-at-the-third-version.md) and [F5m](bugs/F5m-upgrade-in-a-cut.md)). So `Oldest` became 4, and they were deleted. The rules that
replay old entries stay, for the reason given above.

A node now starts at version 4 whatever its map says, and each log is raised by its leader's first entry. Entries from before the stop are applied by
their own version first. The map's gate lags until `tidemark upgrade`, so nothing but `upgrade` and the checks at start may read it as the active version.

### A new node beside an older cluster

| option | what was wrong with it, or right |
| --- | --- |
| Leave it to the handshake, as for version 1 | It refuses 288c6e3, but only after the folder's floor has risen, so the operator cannot go back. And it lets 18d0064d in, which also runs version 4: one new node's frames would raise a cluster at version 3 with none of `upgrade`'s checks |
| Refuse every folder below version 4 | Breaks the promise that stored data opens |
| Ask for a flag | One more thing to get wrong, and it would be left in the unit file |
| **Before saving anything, ask the other nodes** | Chosen |

The question is the usual one for a node's identity, with a greeting that offers only versions 1 to 3. Every earlier release answers that, and this one
refuses, so no protocol had to change. The answer has the peer's gate, which tells a cluster at version 3 from a node whose own map is only old.
A node that does not answer is not noticed. If it returns on 288c6e3 the handshake refuses it, and if on 18d0064d it is raised to version 4, which it can run.

### The changeover

F5m was expected to end with version 3, and for a serving cluster it did. But a cluster that is killed at version 3 with a backlog must still open, and then merged that
backlog by version 4's rule. To refuse such folders would lose far more than it saves. To merge each write by its own version would need a new field in
version 4's streams or headers, which are released.

A second look found no fix that keeps both a released format and the promise that stored data opens:

| option | what is wrong with it |
| --- | --- |
| A node refuses a folder whose streams still hold a deletion | The hazard is the cluster's, and the refusal one node's. The region with the deadline opens and goes to version 4, and the refused one then has no release that could deliver its `HDEL` under the old rule |
| Every node waits until all have found their folders clean | A cluster that has lost a machine could not open at all, and any that was killed under load would need an earlier release |
| Keep the logs at version 3, serving nothing, until the streams have drained | It waits for every region. Nor is it enough: until the key has been reclaimed, a copy or a strong request merges its tombstone again |
| Have the leader turn an old tombstone into a removal as it arrives | It misses writes that have arrived and are hidden, and a field that was written and then deleted |
| Go straight to version 5, whose logs could note that they have no write of version 4 | It would skip the gate and the check of counts, and one old disk could raise a whole cluster that still runs 18d0064d |

A third look found the wrong guess: that a released format has no room. Release 18d0064d passes over whatever follows a preamble or a checkpoint's header. And this release
runs on a map at version 3 only after the whole cluster has stopped, so its leaders know when every write of that version is in the past. A leader then ends its preambles with a time, the **changeover**, until the log has one.
A write from before then cancels a deadline only if a merge finds it live (`table/changeover.go`). No log of any other cluster has the footer, so released logs replay as they did.
Checkpoints keep it, and a copy takes its source's, since a key may still await its keeper when a region is refilled.

| option | what was wrong with it, or right |
| --- | --- |
| Tell version 3's deadlines by their lack of a binding, with no new state | A later write binds the key. It would also change what released logs do, beside 18d0064d |
| Spare only tombstones that name no removal | A repeated `HDEL` gives an old tombstone such a name |
| Spare every tombstone until `tidemark upgrade` | It needs no clock, but keeps half of [F5](bugs/F5-lives-of-a-key.md) for as long as the operator waits |
| The leader's clock at its first entry | Built first. It failed 4 runs of 9 on real processes: a node that has just started does not know the time, and one strong log took a time in 1970 |
| **Spare every tombstone until a leader is sure of the time, and then go by that (built)** | Ten seconds are added, for a region that was cut off with fast clocks |

Each log has its own changeover, so two can differ over a write that was made between their starts. That matters only if the write came after a deadline that it did not know of,
and was removed before the later log met both. That log then follows version 3's rule, and lets the key expire. It is F5, which such a cluster had until then, and it cannot befall a write from after `tidemark upgrade`.
The converse stays too: a write of version 3 that is found live cancels the deadline, though a region that had also merged its removal at version 3 had hidden the key. A test on real processes saw such hashes show
in two regions for 8 s, until their keeper decided, and a third of them then vanished again. The regions agreed in the end.

That test also put 18d0064d back on one node before `upgrade`. It opened the folder, ignored the footers, and its region's copies then differed for good. So such a folder now has the format number of version 5, which
that release refuses, and keeps its true floor in a field beside it.

A region whose clocks ran ahead in a cut, by more than the outage and those ten seconds, could still have a tombstone beyond the changeover. So could any, if most wall clocks
go back that far while every machine reboots, which the upgrade's steps forbid. Neither has been tried.

### The previous release in tests

The rolling test used to build both releases from one tree, so it could not notice a change to version 4. It now builds 18d0064d from the
repository's history. A checkout without that commit skips the test, and says so. To keep the program in the repository would add tens of megabytes for each release
and each platform, and to fail there would make a source archive look broken.
