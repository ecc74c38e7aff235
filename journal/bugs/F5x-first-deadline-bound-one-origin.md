# F5x: An expired field returned if another log had set its deadline

From version 5, [leases](../leases.md) end this. The rest of this page is about the rules before them.

**Found by** an independent test of the core.

**How it showed.** In a cut, `us` wrote `role admin`, and a strong `PEXPIRE` gave it a second. `ap` later filled an expired session of that name.
After the heal, the new session had the role.

**Cause.** A change of deadline moved the other origins' [bindings](F5-lives-of-a-key.md). A write to a key with no deadline makes none.

**Fix** (version 4). A key's first deadline goes through its cells, and binds each origin up to the latest that it finds. A binding
does not speak for writes after its own stamp, so those that the deadline never saw stay.

**What failed.** The first try had the mark bind all that it hid. The property test then lost a write at seed 585: its origin had never
heard of the deadline, which a third log had cancelled. The second made replicas differ, since a fold took a new binding with an old stamp for
one that had been collected. Such a binding now also says when it was made.

An independent test of the fix then raced a write with the first deadline. That write has no binding, and the next `EXPIRE`, which saw it, made none.
So every deadline now goes through a key that is cached whole.

**What stays.** A larger key is gone through only for its first deadline. A sliding window renews its deadline with every write, and would cost the square of its size.
The key's vector cannot stand in for the scan: it names causes as well as writes, and no strong write. To keep each origin's latest write in the head would
enlarge every collection's row, and a copy would have to agree on it with one that has collected its tombstones.

**Cost.** A collection's first `EXPIRE` reads all of it, and so do later ones up to 1,024 elements. They are charged for that. `shop` sets none on a collection.

**Tests.** `TestAFieldThatAnotherLogLeftToExpireStaysOutOfTheKeysNextLife`. `TestDeletionAndExpiryKeepTheirRulesInAnyOrderOfDelivery` had demanded
that such a field stay. It now demands that it go. `TestAFieldThatRacedTheFirstDeadlineIsBoundByTheNext`; its twin for a large key is expected to fail.
