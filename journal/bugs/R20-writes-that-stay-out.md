# R20: Some writes stay lost though their disks return

**Open in part. Found by** a reading of the fix of [R1](R1-own-disks-return.md), and shown in the simulator.

**How it shows.** A region goes on from snapshots that lack some of its writes, and then gets its own disks back. Nobody has given those writes up, but three kinds stay out.

| the write | the cause |
| --- | --- |
| Any, if the disks return one at a time, or beside a disk from the later history | They join that history and are only set aside, so no [redo](../holes.md#bringing-the-writes-back) begins. |
| An increment with an id, if the disks return after the ids' window and the region has added to that cell since | Nothing can then show that it was not repeated. |
| An extension of a TTL, if the key has expired meanwhile | The key's tombstones are gone, so that looks like a `DEL`. |

**Fix, of the first.** A member's answer says whether its log has a hole that nobody has settled. A disk that has entries which that history dropped then stays out of it, if its machine has voted there on another disk.
It does not join, and is not present in a recovery. `status` asks for the other disks, and once all are back the log recovers on them, and redoes their writes. A strike ends the wait, and gives the writes up.
On real processes all 24 writes came back, with each machine off for a moment, and for 20 s. Holes exist only from version 6.

| what failed | why |
| --- | --- |
| Keep out every disk that has dropped entries | Over a dozen scripts failed, in most of which an operator had accepted the loss. |
| Go by the entries that the disk knows to be committed | It knows only those in its checkpoint, which may be no later than the snapshot. The end of its log is used instead. A machine that was merely absent may have a longer log too, so it must also have had another life there. No test needs that last condition, since `trust-disks` settles the hole. |
| Only keep it from joining | If each machine is off for 15 s, the first one's vote is made vacant. The survivor then recovers with it while the second is off. |

**Cost.** While one such disk stays out, the region's logs have two members, so a further fault stops them until an operator acts. An answer has up to two more bytes.

**Fix, of the second.** Each region keeps a [trace](../traces.md) of the ids that were used within a window of the hole. So for a week a redo can tell whether an increment was repeated.

**What stays.**

- A strike beside a later disk gives the writes up. To bring them back there, the returning member would have to send its stream and keys into the later log, and every shard would have to begin its redo together. That was not built.
- A member with no leader knows of the hole only from its checkpoint. So a disk that returns in a power cut, within about 10 s of the first recovery, can still be taken in.
- The second kind stays out after a week, or if the shard had no room for the traces.
- The third could be traced too. But a `DEL` of a key that has already gone writes nothing, so a session that was revoked after it had expired would come back. That is the worse error, so it was not built.

**Tests.** `sim/redo_one_by_one_test.go` and `sim/redo_traces_test.go`, and the mutants that start with `owed-` and `trace-`.
`TestWritesComeBackWithDisksThatReturnBesideALaterOne`, `TestAnIncrementWithAnIDComesBackAfterWeeks` and `TestAnExtensionThatComesBackRevivesItsKey` are expected to fail.

**A fix of the strike that was undone.** [It](R20-strike-waits.patch) let no strike give up a log's returned disks once they were most of them. `status` then asked for the remaining disk to be changed or emptied.
But two old snapshots beside one current disk can look the same. The strike then did nothing, against P38, and the advice was to empty the only current disk. `TestFaultsDuringARest` showed that with its fault `old-snapshot`.
