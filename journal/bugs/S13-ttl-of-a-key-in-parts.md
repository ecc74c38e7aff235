# S13: `TTL` in a script stopped all nine nodes (a limit on such scripts is open)

**Found by** an independent test of transactions and scripts.

**How it showed.** A script asked 500 times for the `TTL` of a hash of 60,000 fields, which concurrent writes had left in parts. Writes went unserved for 6 to 22 s.

**Cause.** The ends of such a key are found from all its elements, and `TTL` was on the list of cheap commands.

**Fix.** Its rows are [counted as any others are](../counted-work.md), and the rations price them. The generator then showed that `EXPIRE … GT` had no price on such a key either, and `PERSIST` had none at all.

**Tests.** `TestWorkThatDoesNotFitIsRefused`, `TestNoCommandDoesMuchMoreThanItIsChargedFor`.

**Cost.** Scripts wait for version 6. A script can ask only about six times for the `TTL` of such a key of 60,000 fields, although its user cannot easily tell that the key is in parts. To remember the ends across writes was not tried. `TestAScriptMayAskOftenForTheTTLOfAnyKey` shows what is open.
