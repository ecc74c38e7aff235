# F5x: An expired field returned if another log had set its deadline

**Found by** an independent test of the core.

**How it showed.** In a cut, `us` wrote `role admin`, and a strong `PEXPIRE` gave it a second. `ap` later filled an expired session of that name.
After the heal, the new session had the role.

**Cause.** A change of deadline moved the other origins' [bindings](F5-lives-of-a-key.md). A write to a key with no deadline makes none.

**Fix** (version 4). A key's first deadline goes through its cells, and binds each origin up to the latest that it finds. A binding
does not speak for writes after its own stamp, so those that the deadline never saw stay.

**What failed.** The first try had the mark bind all that it hid. The property test then lost a write at seed 585: its origin had never
heard of the deadline, which a third log had cancelled. The second made replicas differ, since a fold took a new binding with an old stamp for
one that had been collected. Such a binding now also says when it was made.

**Cost.** A collection's first `EXPIRE` reads all of it, and is charged for that.

**Tests.** `TestAFieldThatAnotherLogLeftToExpireStaysOutOfTheKeysNextLife`. `TestDeletionAndExpiryKeepTheirRulesInAnyOrderOfDelivery` had demanded
that such a field stay. It now demands that it go.
