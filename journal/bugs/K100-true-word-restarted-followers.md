# K100: A true `trust-disks` made followers start again

**Found by** seed 6 of `TestMaroonedRegionsUnderLoad`. The oracle was then made to excuse it, and [an independent reading of the tests](T6-changed-tests.md) took that excuse out, since no promise allows it.

**How it showed.** A region rebooted in a cut, and an operator truly vouched for its disks. A follower then got its whole stream again each time that it came there from another region.

**Cause.** The word ends an epoch where the region's log is closed. But a leader also closes time by its lease, with no entry in the log, and tells the other regions so.
A write there can depend on that time, by a token from another shard. It passes into the key's vector, and so into a cursor's reach, which in the seed lay 52 ms beyond the epoch's end, as a lost write's would.
A recovery that asks the other regions learns how far they were told, and has no such gap.

**Fix.** An epoch that was ended with no loss counts as kept for one lease beyond its log, but not into the next epoch (`ending.keptThrough`). No lease reaches further, since each entry closes the log
up to its own clock, and leases at most 200 ms beyond that. No format, message or entry changes.

| option | verdict |
| --- | --- |
| Count the epoch as kept whole | After a false word, a follower would miss every entry whose removal was lost |
| Leave dependencies out of the reach | It would be exact. But a copied table has writes beyond its stream's last, and a cursor fits its 64 characters only because positions and reaches move together |

**Cost.** Only after a false word (W17). If a key's last lost write lies within 200 ms of the old disks' end, and no other region has it, its followers do not start again. They miss an entry that such a write had removed.

**Tests.** `TestATrueWordRepeatsNoEntryThatDependsOnLeasedTime` fails without the fix. `TestAFollowerGetsAnEntryWhoseRemovalAFalseWordGaveUp` guards the other side.
