# S13: `TTL` in a script stopped all nine nodes

**Found by** an independent test of transactions and scripts.

**How it showed.** A script asked 500 times for the `TTL` of a hash of 60,000 fields, which concurrent writes had left in parts. Writes went unserved for 6 to 22 s.

**Cause.** The ends of such a key are found from all its elements, and `TTL` was on the list of cheap commands.

**Fix.** Its rows are [counted as any others are](../counted-work.md), and the rations price them. The generator then showed that `EXPIRE … GT` had no price on such a key either, and `PERSIST` had none at all.

**The first fix stopped such scripts half way.** Six `TTL`s of that hash used up the 64 MiB, though their user cannot tell that a key is in parts.
The first addition to a key with a TTL could likewise be charged for the whole key, since it looks for the latest write that has no lease.

Both need only the stamps of the live writes. So a transaction now goes through such a key once, free of charge, and keeps those stamps in a B-tree for each origin
(`table/stamps.go`). Its writes keep the trees current. Within an origin no write goes before an earlier one, except across the standing addition, so four stamps of each origin give both ends.
To remember only the ends would not do: each write in between can change them, and a removal would need a new pass.

**Tests.** `TestAScriptMayAskOftenForTheTTLOfAnyKey` and `TestATTLInAScriptFollowsItsWrites`. `TestATransactionFindsTheSameEndsAsALoneCommand` compares the trees with a full pass in random histories.
With `-seeds 20000` it met 6,780 keys in parts. `TestWorkThatDoesNotFitIsRefused` used `TTL` as its costly command, and now uses a `ZRANGE` in the middle of a large set.

**Cost.** Each such key still takes one pass for each transaction. An entry's effort is counted as before, so a log of version 5 replays as it did.
