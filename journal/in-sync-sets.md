# Two of a shard's machines die at once

In-sync sets were built, released off by default in version 5, and [taken out](#why-they-were-taken-out) for version 6. [The patch](in-sync-sets.patch) puts them back.

## The problem

A write commits on two disks of three. If those two die together, the third cannot say what it lacks, so the shard's stream stops. The other regions then
show nothing more of that region, and its checkouts fail on every shard until an operator acts ([A1a](bugs/A1a-stopped-shard-holds-back-its-region.md)).
A [lone voter](lone-voter.md) helped only if the deaths were 15 s apart. The aim was that within 5 s, with no operator, only that shard's keys are affected, and nothing is lost.

## Options

| option | verdict |
| --- | --- |
| The planner gives a `release` by itself | Reasoned. It refuses the shard's keys to clients who never left a healthy region, which breaks P10 and was bug [A1](bugs/A1-stopped-shard.md). With five machines, two neighbours share 40% of the shards |
| The survivor goes on with what it has, and the lost tail is merged in later | A client that wrote the tail would not read its own write |
| Tokens name the shard of their last unreplicated write | Whatever such a client writes before the deaths are noticed spreads the doubt to everyone |
| Wait for the third's receipt, and mark a late third in the strong log | A follower's death would hold writes for a round trip abroad, and in a cut for good |
| The same, with the register moved to a Raft group in the region | A new log with its own restarts, moves and recovery |
| **Wait for the third's receipt, and let two other machines of the region arbitrate** | Built. It is Kafka's in-sync set, with a controller that needs no disk |

We first measured the wait alone, with [a patch](in-sync-sets-trial.patch) that proves nothing. These are nine nodes on a 32-core EPYC, in three alternating runs of 8 s.
The host took processors away in the first two pairs, so only the third says much.

| a write's p50 / p99, ms | as it was | with the wait |
| --- | --- | --- |
| 20,000 a second | 2.6 / 5.2, 6.5 / 20.1, **2.5 / 4.6** | 3.0 / 7.2, 2.6 / 4.8, **2.5 / 4.6** |
| 400,000 a second | 7.1 / 16.6, 20.1 / 58.1, **4.4 / 9.7** | 22.3 / 55.6, 5.1 / 12.4, **5.2 / 11.6** |

We had guessed that a receipt, which needs no sync, would always come first. It does at low load. At the peak it waits for the busier of two lanes.
A region of three or four machines can have no lone voter, so it keeps no set and pays nothing.

## What was built

A log entry names the **in-sync set**, and two **arbiters**: processes of the region that do not hold the shard.

1. No machine applies a later entry until each member has it in memory, or has been excused. No read ends until each has answered, or has been excused.
2. Either arbiter excuses a member, or the member does so itself. The leader then records the smaller set, so a second death is covered however soon it follows.
3. A member that has stayed up, and has no leader for a second, asks both arbiters. With both grants it becomes the lone voter, through the register as before.

An arbiter never both excuses and grants, and once restarted it does neither. So a member with both grants has all that was ever applied, and the other two, if they still run, can apply and read nothing more.
They may have *committed* more, which nobody was told and which the founding discards. A bootstrap that lacks an unexcused member is a founding, so the register orders it against that member's.

| detail | why |
| --- | --- |
| The wait is before applying, not before the reply | A reader at a follower could otherwise see a write that the survivor lacks |
| Members go by the end of their logs, and a change is proposed only after the excusals | An uncommitted entry that ended the set would otherwise let two members bootstrap without the register, beside a third that claims the old set |
| An excusal is of one member | Ending the whole set at the first death would leave the next few milliseconds uncovered, and racks do not fail in one instant |
| Lateness beyond one tick draws on an allowance of 80 ms, which returns at 20% | A plain timeout would wait for ever for a member that is always 30 ms late |
| A member is taken back only when its round trip is within 5 ms of the other follower's | With a back-off alone, one that lagged by 10 or 30 ms came back every few seconds and delayed a write each time |
| The leader ends the set when the register has been closed for 1.5 s | Nobody could go on alone in a cut, so nothing should wait |
| The two arbiters are in different racks | One rack's loss would otherwise take a member and both arbiters of some shard |
| An arbiter writes a grant to its disk, and lists its processes there | After a power cut none of the named processes is left. `trust-disks` could then not have ended the wait for an absent member in a cut (P37) |

## What failed

We first gave lateness 40 ms, forgave 2% of the time, and backed off for up to 10 s before taking a member back. That held in the simulator and in our own
script. But the standing check's `two-at-once`, with 15 nodes and 42 recorded clients on four cores, failed three of six rounds: on starved processors members were excused all the time,
and in the round that we traced the survivor had been out of the set for four seconds. Nothing was lost, and the shard waited as it used to.
An excusal saves little there, since a machine that stalls already delays the shards that it leads. So the allowance is now 80 ms at 20%, and 120 ms on a follower, which may itself be the slow one.
The back-off ends at one second.

An independent test on real processes found no loss and no wrong answer, but three waits that were worse than with no set.

| history | harm | rule |
| --- | --- | --- |
| A cut begins while the survivor registers. All three go on in the cut, the survivor dies, and the heal shows a founding that only it knew | The other two counted as left behind, with one machine dead | The survivor promises its own founding's term, so the next bootstrap lists it and outranks it |
| The same cut, and one of the two returns | The survivor waited 10 s for the register | It gives the attempt up when the register closes |
| All five processes stop, a cut begins, and four start | The shard waited for the heal, against P33 | Arbiters keep their processes and grants in the memento too |

A script then showed the first history with no set, beside a vacant slot, if the cut began 1.04 to 1.07 s after the second death. So from version 5 every member
that sets out to go alone makes that promise.

## Results

Fifteen nodes on four cores ran `shop` at 1,500 requests a second, beside counters on the stopped shards and ten checkouts a second that then went abroad.
Two of `us`'s machines were killed at once in two runs, and stopped with SIGSTOP in a third. The last slow or failed checkout ended after 2.1, 1.7 and 2.0 s.
`eu` showed every acknowledged increment while the two were away, and the audit of `shop` passed. Writes were back 0.4 to 1.3 s after the machines.
The standing check's `two-at-once` then passed nine rounds of nine. On 15 healthy nodes at 150,000 requests a second, a write's p50 and p99 were 3.8 and 7.4 ms with sets, and 3.9 and 7.8 without.

The independent test also measured the price of the longer allowance. A follower that stalls for 50 ms in every 500 is never excused, and its shard's write p99 is 48 ms against 6.
With 150 ms in every 1,200 it is taken back each second, and the p99 is 79 to 180 ms against 5. A back-off that grows only for a member that is later than its neighbours might give both, and was not tried.

## Why it was off

Two late tests spoke against it.

- A region lost power in two steps: two machines, and the rest 2.4 s later. All returned on their own disks, and logs waited for "the earlier disks" of the first two until `trust-disks`.
  With no sets the region recovered by itself.
- On 36 busy machines, two lost power at once. Their ten shards with one neighbour went on alone. Their ten with the other did not, probably because it had been excused, as members there were
  hundreds of times in 100 s. Those ten then waited for earlier disks in the same way. The run ended before all its writes could be read back, so it does not show that nothing was lost.

Both waits came from the check for snapshots, and each is now a script that failed first. In the first, the two lacked what the lone voter had published, and had yet to hear the register.
So nothing is exposed while the register is closed and another member of the set could have gone alone. The second was [A82](bugs/A82-rejoining-a-lone-voter.md), which was at first mended only for logs with a set.
The first history then passed four rounds of four on real processes. [The last check](last-check.md#two-machines-at-once) played each once more on processes. Both waited before the mends and neither did afterwards, and no write was lost.

What stays is that a busy fleet excuses too often. An arbiter could record the index from which a member is missing, so that one which has since caught up may still claim. That was not built.

## Why they were taken out

They were to be turned on if they held on busy machines. We ran 589c5d0e with sets on, as 15 nodes on three cores of a machine whose load average was 170 to 190 on 32 cores.

| run | outcome |
| --- | --- |
| 9,000 requests a second and no fault, twice for 25 s | A member was missing from its set in 15 of 553 and 27 of 525 samples. Members were left out 39 and 52 times |
| The same load, with two neighbours stopped at once for 5 s. That takes two machines from four shards | All four went on alone in 14 trials of 15. In the other, one did not |
| The standing check's `two-at-once`, with the folders in memory | It passed three runs of three, with 1,143 to 1,439 changes of a set in each |
| The same on a saturated disk | It failed two runs of three, by refusals alone. The survivors had gone on alone there, so the disk may be to blame |

So they worked most of the time, which is not enough. One shard that stops holds back its whole region, so the chance of a missing member is paid once for each shard that the two machines share.
On 36 machines that was twenty shards, and ten stopped. Sets also do nothing in a region of three or four, or for the commonest trigger, which is a power cut from which one machine does not return.

| way to finish them | verdict |
| --- | --- |
| An arbiter records the index from which a member is missing, and lets it claim once it has caught up | It must know that it has caught up with all that was applied, and only the two dead machines know where that ended. The record would shorten only the wait before a member is taken back |
| Excuse later, or never | A write then waits for the slowest of three machines, which is what a quorum is there to avoid |
| Leave them off | About 800 lines in the paths of every commit, read and recovery, which no default runs |

**What stays** is what version 5's data and nodes need (`consensus/in_sync.go`). A log's sets are still read, and a recovery still takes a set's silent member for a possible lone voter.
A node of the earlier release with sets on could go on alone, believing that nobody has applied what it lacks. So a member of this release applies nothing, ends no read and changes no voter while its log ends with a set,
and gives up its vote if it comes to lead. Operators who had sets on must therefore turn them off before a rolling upgrade. If they forget, requests are refused and none is answered wrongly.
`TestThisReleaseShowsNothingWhileThePreviousOneKeepsAnInSyncSet` runs both releases. Thirty seeds gave the same digest before and after the removal.
