# F10: The last copy of a write was deleted once a recovery had gone on without it

**Ended by** [the rule that only an operator gives up a disk](../lost-disks.md). The rest of this page is how things stood before that.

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

## Serving the writes again: the redo

From version 4, a region that rewinds its own stream keeps the old table and stream. Once it serves, it makes one new write for each of their keys that
nobody has written since, if that [only adds](F10e-redo-deleted-without-its-cause.md). `regional/repair_redo.go` has the rules.

| how the writes return | verdict |
| --- | --- |
| Stream the old cells again (a first prototype) | It undid a later removal whose tombstone had gone. Copies, spans and the strong log also take a cell from below the horizon for a deleted one |
| The same, but stop at the horizon (a second) | Right, but a shard with any deletions passes it in seconds, and then nothing returns |
| Redo each record with a new stamp | It shows every state on the way again. An `INCR` would return without the `EXPIRE` that followed it and has passed, and never expire |
| One write for each key, stamped now | It beats an overwrite that another region has acknowledged, and that is still on its way |
| **The same, with cells stamped at the start of the new epoch (built)** | Every later write wins, and all earlier ones are seen first. The horizon must wait for the redo |

| which keys | verdict |
| --- | --- |
| Those of a shard that has collected nothing | None, in a shop that is open |
| **Those whose vector is within what the old disks had revealed (built)** | The vector outlasts tombstones. It also rules out a repeat, with an id or without, and an operator's own rewrite from `compare`'s list |

A wrong guess: that the vector could be read from the copied table. A copy raises every key's to the source's whole past, so the rows are judged as they come.

A key's ids may be far apart in the stream, and too many for one record. With the write first, a repeat in between counts twice. With the ids first, it is answered for a
write that may never be made. So they go first as doubtful, and a repeat in that moment gets `UNKNOWN`. If someone writes the key just then, they stay so for their window.

**Cost.** The old table stays on disk until the redo ends, and the shard collects no tombstone from the new epoch meanwhile. The stream is read three times, 96 records to
an entry. The header has one more byte. Nothing is on a request's path.

**Tests.** `TestAWriteThatARecoveryWentOnWithoutReturnsWithItsDisks`, which was expected to fail; `TestDisksThatReturnDoNotUndoALaterRemoval`; `sim/redo_test.go`;
`TestARedoneKeyReadsAsItsLostCopyWould`, on 3,000 seeded histories of every type; and the mutants that start with `redo-`. Storms have a new fault, `returns`.
Their oracle held that a write which a token once missed is gone for good. It now excuses one whose own region is seen to redo its key, and no other.

One of 1,900 such storms fails: 2446, with `returns,repeats,small,skew`. It makes no redo. The region was cut off as it resumed on the empty disks, so no other
ever entered that epoch, and its own disks then went on with all their writes. The oracle takes any region that has served since a read to know what that missed, which is too strict there. It has not been changed.

On nine real processes, one run: 40,000 increments with ids, to 20,000 hashes, were given up, and a tenth of the hashes then deleted. 35 s later the disks returned, and the
region was killed again a second after it was healthy. All three regions showed every other hash's increments and no deleted one, and 2,000 repeats got their first replies.

## What stays set aside

**A key that has been written since.** Take two runs. In both, a shopper's `HSET cart scarf 1` is left out of a recovery.

1. She then sets the scarf to 2, and removes it.
2. She does the same to the gloves.

Seconds later the tombstone has been collected and the streams trimmed, and no table says which run it was. To merge the write undoes her own acknowledged removal in the
first. Not to merge it leaves out an acknowledged write in the second. So no rule is right in both, and the choice is left to whoever reads `compare`'s list.
A key that is missing is the same, once its shard has dropped any whole key since: it may have been that one. A key that has only been added to, in a shard that has collected
nothing, could be told apart. That was not built, since only an idle shard would gain.

**A strong write.** A strong read that finds nothing leaves nothing on any disk. So the runs with and without one look alike, and in the first the write would take effect
after a read that began later than its reply. That is the case of the nine machines that go back to before a tenth was added. Nor can they wait for it: their disks and
their network are just as if it had never existed, and then they must recover by themselves. A struck region's strong writes (K5) are given up for the same reason.
So the script that first showed this still fails, since it wants the value served. In a run of it, the tenth machine kept its folder, `status` named the machine and said to keep that, and `compare` listed the write as `certain`.

That script makes no strong request before the tenth machine returns, so one narrow rule would pass it: mark a log when it first answers after such a recovery, and take back a returning disk's entries only while there is no mark.
It was not built. One strong read of any key in the shard sets the mark, and the nine must answer that read, so it would mend the script and no cluster that has clients.

**Disks that return one at a time.** Each then joins a log that has gone on, and replaces its state by Raft. To redo from there, one member would have to feed its set-aside stores
to the log. That was not built. Nor is anything redone if a purge or strays part the two histories, or a second copy comes first, since vectors then prove nothing.

A prototype had each such member refuse the later log instead, so that the disks would in the end return together. In the simulator the write then came back with the third disk.
But from the second on the shard got `NOQUORUM`, and a disk that returned alone would never have served again. That trades a copy which is kept and listed for an outage with no end, so it was dropped.
A redo from one member's stores has two further obstacles. The region's own table is a copy, whose vectors are raised, so another region would have to judge each key.
And the horizon has passed the present epoch, so the region would have to recover once more to get a stamp that every later write beats.

**What a redo cannot know.** A removal that found nothing may leave no trace, as `XDEL` and `GETDEL` do, and one from the last two seconds may be on its way. Either took only what it saw,
so the write returns. Keys return one by one, so a write can show without another key's on which it depended, as after any loss.

**Tests.** `TestEveryWriteThatARecoveryWentOnWithoutReturnsWithItsDisks` and `TestAStrongWriteThatOnlyAStruckRegionHasReturnsWithIt` are expected to fail.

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

A needless copy was still made if the voter had trimmed its log past this one's end, or if this one ended in uncommitted entries. [Splices](F10s-disks-overwritten-unsaved.md) end that.

**Tests.** `TestPowerCutsDuringARecoverySetNothingAside`, and `TestADiskThatOnlyLaterRecoveriesHeardIsSetAside` for the guarantee.
