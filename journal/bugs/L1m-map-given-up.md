# L1m: A shard map that had been given up made the cluster erase its data

**Found by** a developer who was tracing a storm.

**How it showed.** Storm 5011 with `moves,old,two` was stuck only because the simulator expected a map whose every copy had been destroyed; it now goes back with the disks. That raised the question of such a map coming back.
In a script every replica of a shard was moved, the whole cluster was restored from before that, and took a strong write. One machine then returned on its later disk. All nine holders erased the shard, and the write was gone.

**Cause.** The map with the higher version won, a node erased what that took from it, and the newcomers founded the shard again from what they had. The history that was given up had made more maps.

**A first fix** numbered the map by the clock after each recovery of the first shard's strong log. That lost to fast clocks, to a disk that returned before the recovery, and where that log's disks were all empty.

**Fix.** A map says where a shard should be, and only its logs say where it is. So it no longer matters to the data which map wins.

1. A node keeps a copy that a map takes from it, as a *leftover*, until a leader of each of its logs does without the machine. The copy is erased if that leader is of the same founding and has applied as much.
   Otherwise it is set aside first. That also covers struck machines, so the map's note of those is gone.
2. A bootstrap that may lose entries first asks every machine outside its roster. It waits for any that still runs the log, and while the silent ones could be a quorum. Leftovers are ranked with the members' logs by
   the usual rule: the shard waits if they are of unrelated histories, and otherwise the proposer copies the best. A leftover never votes, so to the other rules this is only one more disk that was exchanged.
   A bootstrap with no doubt has a proven member of every quorum, and need not ask.

A wrong map would still stop shards while they move, and bring back its token keys and members. So each map lists the recoveries that it comes after, and a node holds back for 3 s one that lacks its own latest.
Meanwhile the first shard's leader numbers its map past that one. Versions skip at random after a recovery, so that two histories share none. A map that lists other machines is never taken, and `status` says so.

| option | verdict |
| --- | --- |
| A running voter refuses a map that drops it | It would take the map at its next restart, and the newcomers would found a rival group meanwhile |
| Add a constant to the version, or number by the clock | Loses to a history that had a recovery of its own, or one under fast clocks |
| Only refuse maps of unrelated histories | A disk that returns before any recovery has a true successor, and that erased the only copies left |
| Refuse a map until the log releases the copy | Deadlocks a region that loses power while a leaver is away |
| Give leftovers votes | The roster would differ from node to node, and no disk would record it |
| Keep leftovers, and copy the best (built) | Two rules, and no change to the three by which a log is bootstrapped |

**Tests.** Those of `internal/harness/sim/given_up_map_test.go`, and `TestALeftoverIsRankedWithTheMembers` and `TestOnlyALeaderThatHasItAllLetsACopyBeErased`.
The mutants are `given-up-map`, `map-erases`, `leftover-unheard`, `leftover-silent`, `leftover-in-use` and `struck-leaver`.

**Cost.**

- In a cluster of more than three machines to a region, a recovery with no proof takes a round trip or two more, or ten heartbeats if some machine is silent.
  It waits if two machines of the region that are not the shard's are silent, or five of the cluster for a strong log, unless they are struck or the map calls them dead.
- A copy that has moved away keeps its room until both leaders are in reach. A machine that was away while its shard both moved and recovered makes a `struck-N`.
- A map's version has thirteen digits after its first change.
- The encodings of the map, of the strong log's checkpoint and of messages have changed, so [the formats were raised](C16-formats-not-raised.md).

**What is left** is [L1n](L1n-holders-removed.md).
