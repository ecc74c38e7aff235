# F1: A region destroyed keys that another had extended

From version 5, [leases](../leases.md) end this. The rest of this page is about the rules before them.

**Found by** an independent test of the suspected losses.

**How it showed.** `ap` was stopped while `us` extended 2,000 sessions. As `ap` started, `GETEX` there gave nil for 84 to 106
of them, and those were then gone everywhere. In a cut, so did an `EXPIRE` or `SREM` that answered 0.

**Cause.** Every write retracted a gone key before it was evaluated, whatever it then did, and whatever the region had yet to hear.

**Fix** (version 4). Rules 4 and 6 in [evaluate/expiry.go](../../internal/core/evaluate/expiry.go).

- The command is first tried on an empty key. Unless that makes a live cell, it changes nothing. So no list of commands can go out of date.
- Any but a `SET` is refused by the log until its node says that the regions in reach have been heard up to the deadline.
  A check at the node alone was rejected: the deadline can fall between that check and the write's stamp.
- With only that, no session was lost, but 108 still read as gone for a moment. So a replica that starts marks nothing until it has heard
  up to that time. Holding marks back in every heal was rejected: it would refuse reads of all newly expired keys until the backlog was in.
- A region is in reach if one of the shard's replicas there was heard in the last second, and its stream has not stood still for
  4 s with no heal under way. Without the second test, one stopped shard would refuse these writes in all regions.

**What cannot be helped.** In a cut, a write that fills the key must be served (P10), and must start from nothing (P90). Its
region cannot know of an extension. If it only hid the old cells, they would come back at the heal, inside the new life: one user's
`role admin` in the next user's session. So it destroys the cells that it saw. What only the other side has, and extended, stays.
`TestAKeysNextLifeTakesNoUnseenWriteThatWasNotToExpire` shows both.

**A gap in the first fix,** found by an independent test of it. A strong extension enters a stream only when it is published. A weaker
write allowed 200 ms for that only if the old deadline was a strong write's, and 7 carts of 140 were lost otherwise. Now it always
asks the agreed state, once it has read the strong log or heard 200 ms beyond the deadline
(`TestAStrongExtensionAtTheLastMomentKeepsItsKeyFromAWeakerWrite`). A replica whose strong log lags by more than that can still miss one.

**Cost.** A write to a key within about a trip after its deadline waits out that trip. It waits up to a second as a cut begins,
and after a heal until the backlog shows, with `NOQUORUM` if its time runs out. `SET` does not wait. A write to a key with a deadline is 8 bytes longer.

**Tests.** `TestAWriteThatChangesNothingSparesAKeyThatWasExtendedAcrossACut`, `TestARegionThatRestartsDestroysNoKeyThatWasExtendedMeanwhile`
and `TestAnExtensionAtTheLastMomentKeepsItsKeyFromAWriteElsewhere`.

**What stays (F1r).** An independent test showed that a region whose links lag by 2.5 s holds up these writes in the other two by as much.
To take it for out of reach would destroy keys that it has extended, so the wait stays.

A region that returned from a cut with a stopped shard was given the whole 4 s again. That is the likely cause of one miss in `TestPromisesHoldUnderFaults`,
by a strong `PEXPIRE` 3.5 s after a heal. It now gets 1.5 s to send something (`TestARegionThatReturnsWithAStoppedShardSoonHoldsUpNoWrite`).

Removals are an exception to the first rule: see [F1d](F1d-deleted-after-expiry.md).
