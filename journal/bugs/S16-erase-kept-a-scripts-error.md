# S16: `erase` left a value that a script had quoted in an error or a status

**Found by** three independent tests.

**How it showed.** A script under a `ONCE` id answered `TAKEN by` and a stored value. After `DEL` and `erase`, the value was in the files of all nine nodes.

**Cause.** The ledger took only a bulk string to hold a value, so the eraser did not wait for that reply to be forgotten.

**Fix.** Any error, and any status but `OK`, within a transaction's reply is taken to hold one too.

**Tests.** `TestAnyTextFromAScriptMayQuoteAValue`.

**Cost.** `erase` also waits for the ledger after a transaction in which a plain command failed. It needs no version.
