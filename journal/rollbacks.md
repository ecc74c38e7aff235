# A rollback that leaves no trace

*Superseded by [refusing until the disks are proven](refuse-until-proven.md). None of what follows is still in the code.*

**Problem.** Two requirements collide. A region that restarts whole while cut off must serve causal requests with no outside
help. A causal read must include its token. If every volume in the region has been rolled back by snapshot, the nodes wake on
disks that are, bit for bit, those of an honest restart at the time of the snapshot. The simulator showed the stale reads
(seeds 2949, 5216 and 6111), and `--unnoticed` still produces them.

All options were reasoned about; those marked were built.

| option | why it is not the whole answer |
| --- | --- |
| Seal the folder with an inode and a change time (built) | Catches any restore by copying files. A snapshot keeps both. |
| Refuse tokens that name a time which no shard's history has (built) | Only a node that holds every shard can tell, and merging with a newer token hides the old entry. |
| Judge by how long the node was away | A long outage looks the same. |
| Make every shard's lease cover a token before it is issued | Leaves the last 200 ms undetected, and makes each write wait for all shards. |
| A position for each shard in the token | Exact, and 240 shards do not fit in 64 characters. |
| Treat every start as a restore (built, as `volume_snapshots`) | Never stale, and a region that restarts in a cut waits for the heal. |

**Choice.** No rule can give both, so the operator picks. The default serves, since a region-wide restart in a cut is required
to work and a region-wide snapshot restore is something that an operator does on purpose. It has also destroyed both
copies of each lost write, which is beyond what durability promises.

## Second attempt: let the tokens tell

That choice gave up too much. An independent check rolled a region back in a cut *and* set its clocks back an hour. Its new writes bore times that the
other regions had closed, so **they** gave wrong answers, though nothing had happened to them. A simulator script of the same under load broke causality,
durability or linearizability in 13 of 16 runs with slow clocks. Two things were wrong, and we had treated them as one:

1. One time could mean two histories. That can be cured.
2. A token has one time for a region's many shards. That cannot, in 64 characters, but we were catching less than we could.

The first four were only reasoned about.

| option | verdict |
| --- | --- |
| Refuse to serve if the wall clock is behind the disk's | Ten lines, and passes that check. But it misses a clock that is back by less than the snapshot's age, which is the usual case |
| A generation in each timestamp's high bits | Vectors would be right by themselves. But after an honest restart that region's writes would outrank later ones elsewhere, and two rollbacks to one snapshot still collide |
| Name each region's history in the token, as we had planned | Shards are founded one at a time, so a region has no one history to name |
| Stamp the writes again at the heal | Rewrites a backlog of millions after an honest restart |
| Mark such tokens, and raise them to the present when they cross (built) | Needs no names: no lost history can have closed a time that a healthy region's clock is only now reaching |

A **provisional** token also keeps the region's entry as it was without the new writes, which takes it from 52 characters to 64. So a merge no longer hides a lost
write; we had thought that this could not fit, because we tried to do it for three regions at once. And the time that every shard skipped now travels with the frontier,
so any node can tell, and not only one that holds every shard.

What went wrong on the way:

- A raised entry is a time that no log need have reached, so the next honest restart would take it for a lost write. Raising the entry of the region that it crosses to as well forces an entry into every log.
- A node whose replicas lag can think that a write is lost (seed 3286 of `maroon` and five other faults). So a suspect token now tries other replicas and waits, and gets `BEHIND` only from a node that is sure.
- With a shard no longer serving while it lacks writes, an old deadlock showed: nothing moved its log to the time that the others needed to copy it (seed 244).
- A review found three faults that no seed had. A copy carried provisional times to a second region unraised, and the third took them for old. A provisional token
  did not guard its own write against a later rollback, so a second, narrower gap travels too. And a shard made a token firm at a time that only its lease had reached.

**The price.** A provisional token waits a round trip when it first crosses regions, and is `BEHIND` if its region is then cut off, however old it is. And if a region restarts in a cut
with one shard still blocked, a token whose last write was the region's very last, and in that shard, is refused on every key until the shard is back.
Two regions' provisional entries share one firm time, the later, which may fall in the other's outage; the earlier would hide a lost write.

## The repair could lose writes

The review left one seed open, in which a deleted value came back. Reasoning from it gave four faults in the repair, all older than provisional tokens. Each has a script that fails without its fix.

| what happened | why | now |
| --- | --- | --- |
| **An acknowledged write was lost** if the region restarted again before the heal | Only the latest founding was compared with what the others had closed | A stream names its unconfirmed foundings, up to six (`regional/descent.go`) |
| **Another was lost** if the region's backlog overflowed | The others copied its table afresh before any batch had shown the fork | They merge, and claim what it lacks |
| A deleted value came back from a snapshot of an earlier cut | All since the first unconfirmed founding counted as new | Only what follows the epoch that the copier had |
| Or if the region had itself deleted it | Its own closed time vouched for deletions that it had lost | A forked table has seen deletions only up to the fork |

Over a thousand random rollbacks had found only the third. They rarely put two restarts in one cut, or left the other regions idle.
After these, 0 of 600 seeds of `rollback` failed, but 8 of 500 of `rollback,maroon`. All eight went back to a snapshot from an earlier cut, and so lost writes that were themselves provisional.
A node that holds every shard now keeps such a write in the token's firm entry when an eventual request would hide it. **Two of those 500 still give stale reads** (7182, 7252), both with clocks set back.
Telling two provisional histories apart through a merge needs another timestamp, and the token is full.

The independent check then found two more that no seed had. An old token's word moved the frontier past what some shards had got back, which stranded new clients; a node now checks that
word against its unconfirmed replicas. And the scan of hidden writes relied on vectors growing along a stream, which they do not across a fork; it now declines until the old epoch is revealed.
A later run found the first again in a region of five, where a node does not hold every shard. A token's word is now taken only while some machine there is silent.
Every fresh look at this corner has found something, so expect more. `volume_snapshots` avoids all of it, and [mementos](mementos.md) do unless the machines reboot.
