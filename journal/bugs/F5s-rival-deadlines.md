# F5s: Of two concurrent deadlines, the wrong one decided what outlasted a refill

**Found by** an independent test of the core.

**How it showed.** `us` gave a cart 2 s, and 3 ms later `eu` gave it an hour. `ap`, which was cut off, filled an expired cart of that name.
At the heal the first cart's item was swept, though `ap` had never had it. With the two in the other order, an expired member came back.

**Cause.** Only the move of a deadline spared other origins' [bindings](F5-lives-of-a-key.md), and not a key's first deadline.
And a move spared them even if it had lost.

**Fix** (version 4). A first deadline spares them too. A mark ends every binding that it finds, the loser's as well ([F5r](F5r-refill-revived-expired-field.md)).

That alone would let a new session's first deadline spare what had expired in the old one. So a binding names the life in which it was
extended. The property test then showed, at seed 39,781, a deadline sparing a binding to that very deadline. It must now outlast what it spares.

**Cost.** 13 to 20 more bytes for a key with a deadline.

**Tests.** `TestTheLaterOfTwoRivalDeadlinesDecidesWhatOutlastsARefillAcrossACut`, `TestAKeysNextLifeExtendsNothingThatExpiredInItsLast`,
and a new rule in `TestDeletionAndExpiryKeepTheirRulesInAnyOrderOfDelivery`.
