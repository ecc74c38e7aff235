# F10: The last copy of a write was deleted once a recovery had gone on without it (partly open)

**Found by** an independent test of suspected bugs, on real processes. It covers K6 and K17.

**How it showed.** A region started once on empty volumes, and then on its own. Its unsent write was gone from every disk, and `status` said `Healthy`.
Nine machines went back to snapshots from before a tenth was added. That one kept its writes, but no tool could read them, and `status` blamed the network.

**Cause.** Only a strike made a node set its stores aside. Two other paths replaced data just as finally: a region's [rewind](L1a-streams-given-up.md),
and a member's taking the log of a founding that had heard another disk under its name, or had not known the name.

**Fix.** Both now wait for a copy in `struck-N`. `status` names every such folder, and a machine that the others' map lacks. `compare` also reads a whole data folder,
and each remedy that has one moved says to keep and compare it. That includes the remedy for [A6a](A6a-half-given-up.md). No format or message between nodes changed.

| when a member sets its log aside | verdict |
| --- | --- |
| After every founding that it missed | A lone voter's founding loses nothing, and would use up the eight folders |
| If its log is no prefix of the leader's | The leader has trimmed the entries that would show it |
| If the founding has another life under its name, and this disk did not promise it (built) | Power cuts set nothing aside. One old snapshot from before a founding does, needlessly |

**Cost.** Such a recovery waits for the copy, and so for room on the disk and a free one of the eight names. Nothing on a request's path.

**Tests.** `TestDisksThatARecoveryWentOnWithoutAreSetAside`, with the mutants `rewound-copy` and `missed-disk`; `TestTheDiskOfAMachineThatARecoveryNeverKnewIsSetAside`;
`TestPowerCutsSetNothingAside`; `TestEveryCopyThatIsSetAsideIsNamed`; `TestAMachineThatTheOthersMapLacksIsNotBlamedOnTheNetwork`.

## What stays: the writes are not served again

A strong write cannot be, since strong reads have answered without it. For a weaker one, take two runs. In both, a shopper's `HSET cart scarf 1` is left out of a recovery.

1. She then sets the scarf to 2, and removes it.
2. She does the same to a field of another key of the shard.

Seconds later the tombstone has been collected and the streams trimmed, and no table says which run it was. Then the old disks return. To merge the write undoes her own
acknowledged removal in the first run. Not to merge it leaves out an acknowledged write in the second. So once a shard has collected any tombstone later than the write, no rule is right in both,
and the choice is left to whoever reads `compare`'s list. An increment that was repeated under its `ONCE` id is the same, once the id has been forgotten.

A merge could be right in a shard that has collected nothing since. A prototype kept the records that a rewind takes from the region's own stream, and streamed their cells again once it served.

| prototype | result in the simulator's scripts |
| --- | --- |
| Merge every weaker write before the first publication | The scarf returns. But it also does in the first run, after its removal |
| Also stop at the first write that is below the horizon, or whose id was repeated | Both scripts pass. One script that requires a given-up increment to stay out fails, as it must |

The second is worth finishing, and is not in the product. It lacks these:

- The records must be in the checkpoint, and be merged in rounds. In memory, a replica that restarts would differ from the others.
- Another region could collect a later tombstone while the old cells are on their way, and the copies would then differ for good (reasoned). Collection must wait for the merge.
- Another origin's writes, and those that a member gives up with its log, need a way in.
- The checker holds that a destroyed write is never shown again, and must learn when one may be.

**Tests.** `TestAWriteThatARecoveryWentOnWithoutReturnsWithItsDisks` is expected to fail. `TestDisksThatReturnDoNotUndoALaterRemoval` is the first run, which any merge must pass.

## What the fix brought: power cuts during a recovery (F10r)

**How it showed.** An independent test cut the power several times during a recovery, and nine sound disks were set aside 6 to 15 times.

**Cause.** A disk records only its latest promise. To `History.FoundedWithout`, one that every founding heard therefore looks like one that only the last did.
A member also acted on any answer, even from one that had just restarted and had no log to offer.

**Fix.** Take a member that has rebooted, is neither struck nor damaged, and has promised the other's founding or a later bootstrap. It waits until it is offered a log,
and first sends a fetch that names only its own log's end. If the reply starts there, at or before what the voter has applied, then by Raft's log matching the new history
has committed every entry on this disk, and no copy is made. After any other reply it is. Every other member goes by the earlier rule. No format or message changed.

| rule | verdict |
| --- | --- |
| Pass over foundings that never had a leader | Unsafe: such a founding's entry still outranks a longer log that it never heard |
| Record every promise since the log's founding | Changes the log's format, and a proposer records no promise of its own |
| Compare the logs, and set aside if that proves nothing (built) | A disk that only the later foundings heard is also spared, but only if all its entries were kept |

**Cost.** One more round trip and one more probe for such a member. Nothing on a request's path.

**What stays (reasoned).** A needless copy is still made if the voter has trimmed its log past this one's end, or if this one ends in uncommitted entries that a founding dropped.

**Tests.** `TestPowerCutsDuringARecoverySetNothingAside`, and `TestADiskThatOnlyLaterRecoveriesHeardIsSetAside` for the guarantee.
