# L18m: A write that was given up counted beside its repeat

**How it showed.** Storm 42073 of a844c18 with `old,two,small,aimed,repeats,skew` counted an increment twice. Its region had recovered without it, its repeat had made it anew, and a strong request had seen that.
Then every region went back to before the recovery, one of them to disks with the first attempt. The strong log kept the repeat, since it had caught up on one region's disks before the others went.

**Found by** the simulator's storms.

**Cause.** Only [the streams' lineages](L1a-streams-given-up.md) said what a recovery gave up, and none was left. The strong log knew that the epoch was fenced, but not where it ended.

**Fix.** The agreed state keeps the history of each stream that it depends on (`agreed/histories.go`).

- An operation whose past reaches into an epoch that the state has not heard of carries that stream's lineage. So the repeat cannot be there without it. A write with an id also counts the [accounts](L18g-overtaken-in-a-stream.md) as its past.
- A region that reconciles compares with those histories as with an answer (`stream/compare.go`). Until it has, and while it holds what they gave up, it gives nothing and does not resume.
- It copies afresh if another region has every write that it holds and that the recovery kept. Otherwise it waits, and `status` says so. It also waits if its own history has had a rival recovery.
- A region that resumes from before the remembered recovery takes that lineage for its own. Its new epoch would otherwise be a rival, and its next power cut would wait.
- If a region serves with a stream that the strong log's history gave up, that history is the outdated one, and is ignored.

| option | verdict |
| --- | --- |
| Commit each ending to the strong log before resuming | One more round trip in every recovery, and it would give up disks for a recovery that nothing had come to depend on |
| Commit it afterwards, and have operations wait for that | A cut just after a recovery would refuse more |
| Carry it in the first operation that depends on it (built) | No wait, and no entry of its own |

**Tests.** `TestAWriteThatWasGivenUpDoesNotCountBesideItsRepeat`, `TestDisksThatTheStrongLogShowsToBeOutdatedWaitIfACopyWouldLoseAWrite` and `TestARecoveryThatOnlyTheStrongLogRemembersGivesUpNoLaterWrite`. The mutants start with `history-`.

**Cost.** One byte in each strong operation, and a lineage in the first after each recovery. One that races with another lineage is refused once, and made again. A region that reconciles gives nothing until its leader has caught up with the strong log.
Of two rivals the operator can no longer spare the one that the strong log gave up: `TestRivalStreamsWaitUntilEitherIsEmptied` used to expect the writes of both then, which is this bug.
There is a new wait for an operator, which takes all three regions going back while the strong log does not. The agreed header and two commands changed, so [the formats were raised](C16-formats-not-raised.md).
