# L1n: A shard map that had been given up has removed the machines with the data

**Found by** the developer who mended [L1m](L1m-map-given-up.md), by reading. A tester of the first attempt found three more cases.

**How it showed.** Most of a shard's machines are replaced and removed. The whole cluster then goes back to before that, and takes a write.
One disk returns with the later map. The others took that, founded the shard on the successors, and answered without the write. It stayed on the old machines.
Even where the map was refused, the machines that it had removed turned clients away on its holder's word.

**Cause.** A log that starts again asks the machines outside its roster what they hold, but no node talks to one that its map has removed. Nor does it wait for those that the map calls dead.
So for such a map it does matter which one wins, and one disk's word decided that.

**Fix.**

1. A later map *abandons* a machine if it has taken a shard from it and removed it, or calls it dead, and has taken that shard from most of its holders in some region. The peer that offers the map counts among those.
   Only then can a census miss a quorum. A node takes such a map, whether it is running, starting or empty, only if it is *backed*:
   - it does not lack a recovery that the node's own map lists, and enough machines have it now. That is two, [unless it abandons machines of the node's own region](A50-region-refused-the-present-map.md), and then most of that region or most of each other; or
   - the first shard's strong log has agreed on it since the sender started, and most of that log's members run with it; or
   - an operator has struck the machines.

   Every node of the present history finds the same machines abandoned, so the map stays on the disks that brought it. A leader numbers its own past it. With no leader, `status` names the disk.
   A machine that has merely been away finds the present map everywhere, with no leader, so a power cut ends in any order of starting.
2. The first shard's strong log starts again without proof only when every participant has the proposer's whole map. Otherwise the returning disk's log would have the refused map agreed.
3. A node turns clients away as removed only when two peers say so.

| tried | verdict |
| --- | --- |
| Wait for removed machines too | They are normally gone for good, so every power cut after two replacements would need an operator |
| Wait only if the best log has not seen the move | The disk that returns has seen it. To its new holders the history looks just like the loss of their own disks |
| Let removed machines be heard | Removal is how a stolen machine is shut out, and it could then replace a shard's data |
| Take any removal only on the word of the first shard's leader (dc06a65, undone) | A node that started took the map unasked, and the returning disk could become that leader. A dead machine that had missed one removal, and started first after a power cut, stopped three shards of four: it needed the leader, and the leader needed it |
| Have each node note the foundings that it has seen, and refuse a map that does not come after them | Misses a disk that starts together with the restored ones, before any founding. The successors hold nothing, so each founding would have to be written on their disks too |
| Take the map, and have the shard wait | No map can be taken back, so the machines with the data stay shut out until the first shard's log, which may be waiting too, adds them again |
| Count the disks that have the map (built) | Needs no leader, no clock and nothing new on disk |

**What that left.** If most machines of a region return with the map, or are empty and hear only from one that did, the rest of that region takes it. If most of two regions do, everyone does.
Two disks are enough for a region whose own machines the map leaves in place.
All that such a node hears is then as if it alone had been put on an old snapshot, or had been away, before a power cut. If all of a shard's successors return, they hear only each other, and every input is as after a power cut just after the removal.
To tell these apart takes hearing removed machines, or an operator at every such power cut.

Two disks are also believed if their map has removed only a minority of a shard's machines, or if their two logs bear out a map that has drained some.
`TestAMapThatTwoDisksBringBackLosesNothing` plays eight such scenes, in which a machine that the map has drained or removed has the last copy of a write, and is running or off. None lost it, or gave an older value in its region.
The shard waits for that machine, and `status` names it. If it was removed, an operator must add it again. Eight scenes are no proof, and none has a strong write.

One disk was still enough if its map had [only drained the machines](L1t-drained-and-silent.md), or had [removed only one](L1u-one-holder-removed.md). Both are now mended, and the second has widened what it means to abandon a machine: point 1 above has the first form.

**Tests.** Those of `internal/harness/sim/abandoning_map_test.go`, `TestAMapThatWasGivenUpAndHasRemovedTheHoldersLosesNothing`, `TestAStartingNodeTakesAMapThatAbandonsAShardOnlyFromMostOfARegion` and `TestOnePeersMapDoesNotMakeANodeTurnClientsAway`.
The mutants are `abandoning-map`, `abandoning-dead`, `abandoning-at-start` and `refused-map-agreed`.

**Cost.**

- While the returning disk runs and the first shard has no leader, logs that need a bootstrap wait until it is emptied.
- A machine that has missed such moves in its own region cannot take the map while most of its own region is away or has missed them too, another region is as well, and the first shard's strong log is out of its reach. It counts as absent meanwhile, and `status` says why.
  So if most disks of two regions go back to before such moves in both, and the removed machines are gone for good, the cluster waits for a strike.
- Such a machine asks every other at its start, which takes up to a second more.
- A removed machine that can reach only one member goes on answering as if it were cut off.
- The message that carries a map has one more byte.

## Two or more disks

Let O be the old machines and S the rest. In one run O is removed and scrapped, and S has a power cut. In another O is removed, all go back to earlier snapshots,
O takes a write and is switched off, and S is put on its later disks. S has the same disks, no mementos and no word from O in both, so it acts alike.
A rule that is safe in the second run must therefore stop a plain power cut in the first.

| option | verdict |
| --- | --- |
| Removed machines may object (built) | A bootstrap that may lose entries asks each what it holds, outside the frames, and takes nothing from it. A stolen machine can only delay a recovery. It mends the case in which O runs. On twelve processes 8e9f96d answered a strong read with the old value, and this refuses |
| A silent removed machine counts as struck | Free, but the second run still loses an acknowledged write, with no word from anyone |
| A strong log with no proof waits for silent former holders (built) | Exact. After a move, a power cut of two regions needs `trust-disks` or strikes if some machine stays silent. An operator then is cheaper than a lost payment |
| The map lists each shard's former holders | Fewer waits, but a new field that old maps lack, and the history that went on may have used machines that the returning map never did. A silent machine that is no former holder mostly holds other shards, whose logs need the operator anyway. So a log that has moved waits for every silent outsider |
| Regional logs wait in the same way | One region's power cut would need a word for ever after a removal. The register is not on the region's disks and names the log's last voters, so they wait only for those (built) |
| One word outside the cluster that never goes back | Exact, but every such recovery would depend on it |

A wrong guess: that a script could show the register's part by bringing one region back on the given-up map. `TestARegionThatReturnsWithAMapThatWasGivenUpWaitsForItsSilentVoters`
passes without that rule too. The rule is kept for clusters in which one shard's strong log stays up while the first shard's goes back, and only a unit test catches its mutant.

**Cost.** One more question in such a recovery, or up to three seconds if a removed address hangs. Restarts, one region's power cut and `tidemark dev`, which runs its removed nodes, need no word.
Three scripts that cut all power after a removal, with the removed machines off, now give the word when `status` asks for it.

**Tests.** Those of `former_holders_test.go`, and `TestSuccessorsThatAllReturnWithAMapThatWasGivenUpLoseNothing`. The mutants are `removed-objects`, `former-holder` and `registered-voter`.

## What a second look found

- **A struck machine's objection was ignored.** A strike ends when the machine's frames are heard, and a removed one sends none. With eight of nine struck and then started, a strike of the ninth
  gave a stale strong read. An answer now ends the strike. `TestARemovedMachineThatWasStruckStillObjectsWhenItReturns`, and the mutant `struck-objects`.
- **`status` advised what did not work.** A removed machine does not start once it is out of the configuration, and under TLS it gives no answer from an empty disk. It now has advice of its own.
- **Two scripts gave too wide a word.** Trust ends every wait, so it could have hidden one for the map that they are about. They now strike the removed machines.
- The map may also be an earlier one: [L1v](L1v-earlier-map.md).

`TestARemovedMachineIsAwaitedAndMayObject` plays the bug on real processes.
