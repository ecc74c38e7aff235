# Writes that survive must count

## The problem

Snapshots that lack only unsent writes pass for a power cut, so a region can go on from them with no operator's word ([lost disks](lost-disks.md#what-no-rule-can-see)).
That had been made an assumption. But the argument shows only that nobody can tell *at the recovery*. Two things can turn up later: a client's token, and the disks.
Version 5 answered the token with the older value, and set the disks' writes aside ([R1](bugs/R1-own-disks-return.md), [R2](bugs/R2-token-of-a-lost-write.md)).

The rule is now this: unless an operator has accepted a loss, a surviving write comes back, and a token that names a write which the region lacks is refused.

## Telling such a token from an innocent one

| option | verdict |
| --- | --- |
| Refuse a token that falls between two epochs of the key's shard | A token has one time for all of a region's shards. An idle shard has closed its stream well before another's last write, so every power cut would refuse tokens |
| The same, but allow for the lease of 200 ms | A first version did that when another shard was silent. `TestAShardThatCannotStartCostsNoTokenOnTheOthers` showed that an idle shard can trail by any amount |
| Name each shard's epoch in the token | It does not fit in 64 characters |
| Tell every node of every shard's epochs | After one power cut, that is gossip for good, for a case that hardly ever comes |
| **Refuse it if it falls between two epochs of every shard, and ask the others only when it does in this one (built)** | A token's time is the stamp of a write in some shard, so this never refuses an innocent one. No clock is involved |

The epochs were already in every region, as each stream's lineage. An ending now also says whether an operator had accepted it.
A later word begins an epoch of its own, and so reaches the other regions with the stream.

The same test finds hosts that others have stood in for ([K18](bugs/K18-clones-replace-a-region.md), [N11](bugs/N11-hosts-replaced-in-a-cut.md)). All of their logs stood still meanwhile, so each log notes its last 16 stops.
An earlier page had it that a token would have to name every shard's epoch for that. It had weighed only "later than the region's last write", which any new write overtakes.

An eventual read never waits for its token, but gives back a later one, which would hide the hole. To refuse it was built first. It is now served, and its token keeps the missing time.

## Bringing the writes back

Version 4's redo only added, and only to keys that nobody had written since. In a busy shard it left every new key aside. Its reasons were these.

| the obstacle | what is done now |
| --- | --- |
| A later removal may have left no trace | A removal takes only what it saw, and it did not see the lost write. So the merge rules already say that the write survives it |
| A deletion could return without the write that it rested on, in another shard | Each shard answers nobody who may have seen a part of any redo until it shows all of its own. Other regions do not enter a redo's epoch until it has ended, so they are not held up |
| A client could repeat a write while it was being redone | The region takes no weaker write to the shard meanwhile. That also saves the pass that filed the ids as doubtful |
| A repeat may have been made before | A first pass finds the ids that have been used since, and takes their increments out |
| The new cells needed an early stamp, and so held back the horizon | They bear the present one. A write that is on its way from another region is concurrent with them, so either may win |

To replay the stream record by record was weighed again. It needs a second copy of each cell with its first stamps, and shows states that have expired.

## What stays

- **Snapshots of only some of a region's shards,** in a region of four machines or more. The other shards vouch for the token's time. The writes still come back with their disks.
- **A token that is joined with a later one** keeps its missing time only at a node that holds every shard, or has already asked the others. Elsewhere the later one hides the hole.
- **A token from clocks that were fast** by more than the outage lies beyond the hole. The cluster's time follows no wall clock, so that takes an earlier outage in which [all the clocks in reach were wrong](bugs/F4r-restart-on-fast-clocks.md).
  `TestATokenFromFastClocksIsRefusedIfSnapshotsLackItsWrite` shows it. Once the region's time has passed the token's, nothing tells it from a later write's.
- **While another shard has stopped,** the token is served after half a second. That shard may have its write.
- **Disks that return beside one from the later history** [stay out](bugs/R20-writes-that-stay-out.md) until that has gone. If an operator strikes before then, they join it, and are only set aside.
- **An increment with an id stays out** if the disks return once its [trace](traces.md) may have gone, and the region has added to that cell since. Nothing can then show that it was not repeated.
- **A lost extension of a TTL** does not bring back a key that has expired meanwhile. Its tombstones are gone, so that looks like a `DEL`.
- **A lost `SET` returns** if a later `SET` and `DEL` of that key have been collected, and have no trace either.
- **The returning disks still wait for a strike,** since the snapshots may now have unsent writes of their own.

## Cost

A token that names only a strong write's lost publication is refused too, though the strong log has that write. Nothing tells it from a weaker write's.
A token from the last moment before an outage takes one round trip within the region, the first time that a node sees it. A read compares its token with the latest hole of each stream.
During a redo the shard takes no weaker write in that region, answers few causal reads, and holds up backups. The header has one more byte, and 16 bytes for each stop.
